# Restoring the backups of every earlier build

**Decision.** Formats 2 and up are loaded as they are, and each shard's owner migrates its rows. Format 1 is first converted to format 2 by the `restore` command, with the application's jar.

## The problem

A backup made by 7a7a7a1 was refused, and no test restored anything that an earlier build had really written: the tests only put an old number on new rows.

The first guess was that format 1 lacked only the manifest's checksum, since that was the commit that raised the number. Accepting it on that guess would have misread every value. Between the two builds nearly every row had changed:

| row | format 1 | the conversion |
|---|---|---|
| cells and maps | positions with no schema, enums by name, nested records with a length | rewritten under the jar's schemas, with a table of schemas for each object |
| a feed's version | a cell of the feed's name | moved. Its recent changes are only a cache, and are dropped |
| calls | the request only as JSON | parsed with the jar's class. The JSON and the idempotency key stay |
| messages | numbered for each pair, with a count at the receiver | see below |
| request keys | no caller, and refusals kept whole | anonymous, and still matched by their old checksum |

## Where to convert

| option | why not |
|---|---|
| in the owner's migration | Whether a message was handled is known only in its receiver's shard. |
| lazily, as objects read their values | The hot path would keep a second codec for ever. |
| **in the command, to format 2** | Chosen. It sees all shards, and both ends are frozen, so it never has to follow the engine. |

**Messages.** Keeping their numbers would give one sender the same number for two receivers. So the handled ones are left out, all marks are dropped, and the rest are numbered anew.
A parked message goes back into its sender's outbox, ahead of the later ones, and parks again if it still fails. That needs no conversion of notices. The open messages are held in memory meanwhile, and all else streams.

Nothing can notice a jar that has swapped two components of one type, since the backup has no names. That is why format 2 has them.

A *running* cluster of 7a7a7a1 cannot be upgraded in place. Its coordinator's settings are shorter than any later build's, so a node stops before it opens its disk. That was a stack trace, and is now advice to back up and restore.

## The test

`cli/src/test/backups/make` ran one application on each of the five builds, with a timer, a call, messages, a question and an answer all stuck, and twenty parcels going round five objects. `OldBackupsIT` restores each, and sees every piece finish once.
