# A Java client's stuck watches keep its healthy ones from reconnecting

**This is open.** Nothing is lost, but a few watches can be without a connection for over 45 s.

**How it showed.** One client had 8,000 watches over TLS, and two of five nodes were paused. Of the 4,999 whose shows went on, 25 had not reconnected after 45 s. That was seen once. In our runs all had done so after 9 s with 3,000 watches, and after 15 s with 5,000.

**Found by** a tester of [the fix that caused it](java-watches-choke-on-handshakes.md), on real processes.

**The likely cause** is that a watch which gets no turn to connect in five seconds goes to the back of a queue, so its wait has no bound.

**No fix was tried.** Keeping the place may not be enough, since a watch cannot tell a stuck shard from a paused node, and so shuns healthy nodes too. The turns stay, because without them a crowd of watches never connected at all, though every node was well.

**Test.** `HoldfastTest.aWatchThatHasWaitedLongForATurnKeepsItsPlace` shows the lost place, and is expected to fail.
