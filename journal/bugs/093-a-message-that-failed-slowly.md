# A message whose handler threw slowly was never parked

**Conclusion.** The receiver counts a message's failures, in its row for that sender, and parks it at the fourth.

**How it showed.** A handler waited eleven seconds and then threw. It ran for ever.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The sender counted the failures, and gave up on each attempt after ten seconds. It also forgot the count when the message left its memory, or its shard changed hands.

**Fix.** `Inbox` keeps the number of the failing message and its count, until a message is accepted.

**Test.** `ParkingTest.aMessageWhoseHandlerThrowsAfterItsSendersDeadlineIsParked`.

**Cost.** Each failure writes an entry. The row gains two optional fields, and old rows still read. A delivery loses its `lastChance` flag, which is part of link version 4.

**Not chosen.** Counting every unknown outcome at the sender would park innocent messages during an outage.

**Review.** The case holds on real processes. In `MessageStormTest` handlers throw while workers are up to 15 s late and owners change, and no message was lost or handled twice.

**Without the fix.** On the code from before the fix, the test failed: the handler ran 13 times, where 4 are expected.
