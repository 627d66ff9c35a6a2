# A backlog on a slow link never drained

**Fixed.** Streams are held back from end to end (S4).

**How it showed.** An independent test of clients limited a node to 50 Mbit/s, sent its sockets 64% of that, and paused it once for 8 s. The link stayed full while the backlog grew. Sockets got 1013, and writes 429. One burst did the same. 0.1.0 caught up.

**Cause.** Streams filled the link's queue, so pings came late, and `Detours` moved to a helper behind the same wire. `hasRoom` saw only the fast first hop, and the helper dropped what it had no room for. Each gap had the whole backlog sent again, which kept the link full.

**Fix.** A ping follows each 128 KiB to a node, and streams may have 1 MiB unanswered, by whichever way (`Flight`). A way is kept while those answers come. Streams that wait take turns (`Outflow`), in place of resting for as long as the link had been full. 0.1.0 answers such pings, so no frame is new.

| 80 s after the pause, one run each | before | after |
|---|---|---|
| messages not delivered | 1,727 of 3,428 | 0 of 4,032, caught up within 20 s |
| sockets closed | 2 of 6 | 0 |
| writes refused | 448 | 0 |
| MB by detour | 283 | 0 |

**Rejected.** Keeping any link on which bytes still arrive would never leave one that only trickles.

**Cost.** One node's streams to another carry at most about 1 MiB for each round trip. A link that breaks under bulk is left later, by 2 s for each MB of the first lost stretch, and by 5 s at most. Speed was not measured.

**Feeds.** With this fix, watchers under the same load caught up within 5 s of the pause, and after the burst too. They were not tried without it.

**Tests.** `SocketStoriesTest.aBacklogBehindASlowLinkDrainsUnderLoadAndIsSentOnce`, `aBacklogBehindASlowLinkKeepsOutNoRequestAndNoOtherObjectsStream` and `aStreamOnADetourGoesNoFasterThanItsSecondHop`.

**Messages of 1 MB.** An independent test of the clients saved 50 such broadcasts for a node whose links each carried 600 kB a second. In 100 s, 117 MB crossed the wires, half by detours, and 17 MB were delivered. Nothing was lost.
The same load in the simulator sends each byte once (`aLinkThatNeedsOverASecondForEachMessageIsNotTakenForBroken`), so no test showed it. It was seen before [a related fix](a-slow-link-was-taken-for-broken.md), and [its cause was found later](large-messages-changed-ways-without-end.md).
