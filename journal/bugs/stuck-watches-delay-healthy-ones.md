# A Java client's stuck watches keep its healthy ones from reconnecting

**The wait now has a bound.** Nothing was lost, but a few watches could be without a connection for over 45 s.

**How it showed.** One client had 8,000 watches over TLS, and two of five nodes were paused. Of the 4,999 whose shows went on, 25 had not reconnected after 45 s. That was seen once. In our runs all had done so after 9 s with 3,000 watches, and after 15 s with 5,000.

**Found by** a tester of [the fix that caused it](java-watches-choke-on-handshakes.md), on real processes.

**The likely cause** is that a watch which gets no turn to connect in five seconds goes to the back of a queue, so its wait has no bound.

**Fix.** A watch keeps its ticket until it has had a turn, whichever node it then chooses, and the lowest ticket goes first. Waiting at one node without a limit would leave it in a paused node's queue, with credentials that grow stale.

**Limit.** It still waits once behind the stuck watches that came before it, which pass at 32 a second for each node. The run with 8,000 watches has not been repeated.

**Test.** `HoldfastTest.aWatchThatHasWaitedLongForATurnKeepsItsPlace`.
