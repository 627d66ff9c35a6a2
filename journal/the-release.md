# One archive, and changes without a restart

**Decision.** `./holdfast release` makes one archive with the server, the sources, a Maven repository and the npm package. Secrets rotate by reloading the application.

## The archive

The earlier one had no testkit and no client, so its quickstart could not be followed, and 133 of its 218 links were dead. They pointed into the journal and the code.

| option | why not |
|---|---|
| Rewrite those links to a public repository | There is none. |
| Ship only the files that are linked | Those link on, and the rule would need a parser. |
| **Ship all the sources** | Chosen. They are 7 MB before compression, beside RocksDB's far larger jar. |

Sources and Javadoc are packed with the JDK's own tools. Maven's plugins would have rebuilt the jars, under tests that are running from them.
A new project gets Holdfast from `holdfast install`, and not from a `file:` repository in its pom, which would tie the project to one machine's path.

## Secrets

An application reads a secret in `define`, and builds its authenticator from it. A new `Supplier` in the API would have helped only programs that were rewritten for it.
The node could already [load an application afresh](reloading-after-a-stop.md) while it serves, so a changed file now causes that, and existing programs gain it.
A value counts only once it has been read twice and is not empty, since `echo > file` passes through an empty key that anybody could sign with.
The first version kept the fingerprint of the first load. A feed whose view depended on the secret would then have changed under the same stamp, so the fingerprint now follows the settings.

The admin token's file is read at each request, which is rare enough. Polling would leave a moment in which a command with the new token fails.

## `holdfast dev`

It runs three real nodes and a real coordinator in one JVM, so the console, every command and the check of each new jar work as in production. The warm-up's throw-away nodes would start sooner, but have no admin port and keep no data.
On ten cores, three starts answered their first request after 4.2, 3.9 and 2.9 s, against a target of 3. With the coordinator starting while the nodes' libraries load, they took 2.3 to 2.5 s, but that was on 22 shared cores, so the two are no clean pair. A rebuilt jar was served after 0.8 to 0.9 s. The nodes stop together and skip the handover, for which they would have nobody.
