# Large socket messages changed ways without end

**Fixed,** but for the case at the end. **Found by** independent tests of the clients, on real nodes behind links of 600 kB a second. They were on record, with no cause, under [a slow link](a-slow-link-was-taken-for-broken.md) and [its backlog](a-backlog-on-a-slow-link-never-drained.md).

**How it showed.** Messages of 1 MB crossed the wires several times, and got their owner replaced. A takeover may lose or repeat unsaved ones.

**Cause.** The simulator had missed it because its stories sent one burst, or slowed one link. With bursts, and all links slow, it showed at once.

1. The socket's node takes a detour, since its pings' answers wait behind the messages. That is harmless. But at the end of a burst the owner had nothing under way, so it followed that detour, and sent the next burst to the helper.
2. A moment later the idle direct link answered, and the owner went back and sent the same frames again. Both its followers' links were now full.
3. Frames that were sent again were not counted as under way, and an answer to a ping that had left before them vouched for them. So more followed, seemed overdue, and changed the way again.

**Fix.** A way that has just delivered a stretch has not failed. And a change of way begins the count anew, with the repeated frames as its first (`NodeFlight.recallStreams`).

| [on real nodes](../../faults/outside/mended/large-messages-flood-slow-links.py), one run each | before | after |
|---|---|---|
| 36 unsaved, all links slow | 183 s, 2.43 times, three takeovers, and some lost | 63 s, 1.10 times their bytes, one owner |
| 30 saved, one node's links slow | 57 s, 1.11 times, one owner | 56 s, 1.11 times their bytes, one owner |

Headers and heartbeats are that tenth. So the saved case, as first reported, no longer showed at c623e1b5 either. With all links slow, 24 saved ones took 1.39 times their bytes there.

**Cost.** A link that breaks just as it has delivered 128 KiB is left up to 400 ms later. No frame is new.

**Tests.** `SocketStoriesTest.burstsOfLargeMessagesKeepToOneWayAndOneOwnerWhereAllLinksAreSlow`, which failed without the fix. `savedOnesKeepToOneWayToASlowNode` passes without it too, and only guards that case.

**What is open.** If the links to both followers are that slow, a burst of 24 saved messages puts the log itself 40 s behind. Heartbeats wait behind it for longer than a follower's six seconds, so the owner is replaced, and the socket is closed with 1013.
Nothing that was saved is lost. No detour is involved. `andToOneOwnerWhereTheLogItselfIsLongBehind` is expected to fail. More patience would also keep an owner whose links only trickle, so a fix must bound the log's window by time.
