# A client sent changes before it knew its cluster, the time, or what its proxy passed on

**How it showed.** Reviews of earlier fixes left three cases on record.

- A client without a map [wrote to whichever cluster had the address](006-java-client-writes-to-another-cluster.md).
- Behind a proxy that stripped `Holdfast-Key-Time`, [a late repeat ran twice](../a-keys-age.md). So did a repeat of an `OutcomeUnknown` hours later, since its key got a new time.
- The first change of a client whose clock was an hour slow ended in `OutcomeUnknown`.

**Fix.** A client [greets each address](../../client/README.md#the-greeting) before its first call there. One refusal gives it the cluster and the time, and proves that the header arrives.
Its own keys have their time in their text. An answer that may be cached has no `Holdfast-Time`, which would set clocks back.

| rejected | why |
|---|---|
| Name the cluster in every answer. | It lengthens them all, and first changes that are sent together could still go to two clusters. |
| Greet by fetching the map. | It can be large, and an authenticator may refuse it. |
| Check the key's age in the client too. | A clock that steps forward would end sound calls, and a sleep can hide from both clocks. |

**Cost.** One round trip for each address, which a browser's console shows as a 412. After a restore a page must be reloaded, as a Java client must be built anew.
Nodes of 0.1.0 do not name their cluster in a greeting, and a proxy that does not pass its path on leaves the client knowing nothing.

**A caller's own `keyTime`,** taken from the TypeScript client's `now()` before any answer, still ended in `OutcomeUnknown` if the clock was far off.
The client now remembers such guesses. It sends nothing under one that the greeting shows every node would refuse, and says `NotRun`, so the caller sends it anew with a right time.
Dating it again would let a late repeat, which brings the stored time, run twice. Saying `NotRun` for any time that is ahead would be false at a node with a slow clock. So a client that did not make the guess, as after a reload, still says `OutcomeUnknown`.
[Nodes' own clocks](one-slow-clock-ran-a-repeat-twice.md) were dealt with later.

**Tests.** `GreetingsTest`, the tests with `Doorstep` in `holdfast.test.js`, and `GatewayTest.aClientsKeyExpiresThoughAProxyHasStrippedItsTime`.

**Why a reloaded page cannot know.** It has a key and a time that is an hour ahead of the cluster's. Either the page's clock was fast, and nothing ran. Or the cluster's was fast too, the change ran, and the cluster has been corrected.
The stored order and every answer are the same in both, even if a guess is marked as one. `NotRun` would have the second buy twice, so `OutcomeUnknown` is the only true answer. In `holdfast.test.js`, one test of each history has the same inputs, and that of the first is expected to fail.
Asking the owner for the key would settle the second, but not the first: an attempt that is still under way could run later.
