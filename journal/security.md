# Security, configuration and the release

Every port trusted whoever reached it. The aim was one switch that an operator cannot half turn, and that costs nothing when off.

**All or nothing.** A flag for each port would allow TLS for clients beside an open coordinator, through which anybody could
take a shard over. So `--tls DIR` guards everything, and a process without it stays on loopback unless told `--insecure`.
The price is that a running cluster cannot be switched over node by node. An application without an authenticator only
draws a warning: a seat map is public, and Larkfield's contract has no credentials.

**A certificate means "member", and no more.** We could have bound each to a node's name. But any member can write any record
in the coordinator, and the protocol believes its peers, so that would have looked like a defence without being one. Links
check the signature, and leave names to their own handshake. Clients of a port do check its host's name, as usual.

**BoringSSL, through Netty.** It encrypts straight between the direct buffers that the sockets use. We did not measure it
against the JDK's engine, which remains the fallback. Two of Netty's habits had to go. It waits up to three seconds to send a
goodbye before closing, which would have put off the news that a link is dead. And it passes on whatever its engine throws,
while a node halts on an exception that it does not expect: a stranger must not be able to choose one.

**The rehearsal runs over TLS too,** or the first real client would meet a handler that no compiled code has seen. Its own
clients use the JDK's TLS, which takes cores from it: three nodes on sixteen cores each played about 90,000 requests, against
140,000 in plain text (one run each, on a busy machine).

**ZooKeeper failed twice, in silence.** Its TLS port closes every connection unless an X.509 provider is named by a property.
And its default ciphers include none for TLS 1.3, so the members never elected a leader, and said why only at a level that we
mute. We first blamed the recovery port. A client cannot tell a failed handshake from an absent server, so a node that has
waited six seconds now says what to check.

**The caller is a name, found at the door.** Carrying headers to the owner would put credentials into mailboxes and frames, and
let a stranger load objects. The authenticator runs on the HTTP thread instead, and only the name travels. That exposed a hole:
a kept reply is returned without running a handler, so anybody who repeated another's key and body would have got their
answer. The door now replaces the key by a hash of caller and key, and the owner needs no change. (That ran a repeat twice across an
upgrade, and [was replaced](keys-across-callers.md).)

**Hash flooding.** `Aa` and `BB` have one hash code, and so do all strings made of them, which are valid ids. Java's hash map
survives that only if its keys are comparable, and an object's address was not. A seeded hash would have cost time on every
request and needed a seed in a plain value, so addresses got an order, which is used only when a bucket overflows.

**Files and variables become flags** before they are parsed, so there is one list of settings, one set of checks and one help
text. The format is `name = value`: nothing here nests, and a line number is all that an error needs. Consent to losing data is
never read from either, and a local cluster's processes ignore the environment, since their commands must work from any.

**The release has the checkout's own launcher,** which builds nothing when the server lies beside it. A second script would
have drifted from the first in just the JVM options that the figures depend on. The security test runs its cluster from the archive.

## What TLS cost in a sale

TLS is BoringSSL's on Linux x86-64, and the JDK's elsewhere and in ZooKeeper. With it off, a connection has no handler for it. With it on, a feed's message is still encoded once, but is encrypted for each watcher.

    ./holdfast bench onsale --tls
    ./holdfast check --tls

run with all of it on; the stand-in payment provider stays in plain text. Against a running cluster, give `https://` addresses
and `--tls=DIR`.

One pair of runs of `onsale --duration 20s`, with 50,000 watchers, at a4f49f5 on [a 32-core machine](the-first-engines-figures.md#the-on-sale-on-one-machine):

| | servers' cores | buyers' p50 | buyers' p99 | gate wait p99, at most | hold to watcher p99 | largest node |
|---|---|---|---|---|---|---|
| plain | 12.3 | 3.62 ms | 29.1 ms | 5 ms | 238 ms | 1,802 MB |
| `--tls` | 16.9 | 4.29 ms | 27.5 ms | 7.5 ms | 241 ms | 1,916 MB |

So TLS took 37% more CPU, and added 0.7 ms at the median. The benchmark's own decrypting took three more cores of the same machine.
The p99 varies too much from run to run for one pair to show a difference.
