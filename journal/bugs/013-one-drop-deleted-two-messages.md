# One drop deleted two messages

**Conclusion.** A parked message's name ends with its number, as in `message from ledger/bank 3.17`, so a drop that is repeated deletes nothing more.

**How it showed.** The answer to `parked --drop` was lost, the command asked the next node, and the next saved message was gone.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** All the messages from one sender had the same name.

**Fix.** They still share one notice, under the same key as before. A drop goes ahead only if the notice names exactly that message.

**Test.** `ParkingTest.aDropThatIsRepeatedDeletesOneMessage`.

**Cost.** An operator must copy each name from `holdfast parked`. A notice that an earlier build wrote keeps its old name until that message has left.

**Review.** The case holds, and the test fails without the fix. A drop of a timer could [delete its namesake](a-drop-deleted-a-timers-namesake.md), which is mended.
