# A permitted view never reached its watcher

**Fixed.** A watcher is judged by whether it keeps taking bytes, and one message may exceed the bound on pinned memory.

**How it showed.** A view of 3 MB was 19 MB as JSON. On a node with 256 MB of heap, every watcher was closed in the middle of it, however fast it read.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** That one message was over twice the bound, where no watcher may stall at all. Below that, a watcher had a fixed time for a message of any size:
two seconds under pressure, and otherwise five minutes.

**The fix.** The largest message does not count towards twice the bound, and both times now run from the last progress. While others wait for room, a watcher has two seconds
and two more for each megabyte that it has taken, so that a trickle cannot hold the room. That proved too strict, and [the rules have changed since](slow-watchers-were-closed.md).

**The tests.** `WatchersTest`: `aViewThatIsLargerThanTheBoundOnPinnedMemoryReachesAWatcherThatReads` and `aWatcherThatKeepsReadingMayTakeLongerOverOneMessageThanItMayStall`.

**The cost.** Each feed thread may pin one more message, of up to 32 MiB, outside the heap. Other large views on that thread wait for it, at worst two seconds for each of its megabytes.

**Review.** The outside script passes. A view of 8.3 MB was also watched on each of three nodes with 256 MB of heap, through published and unpublished writes and the owner's death. Both surviving watchers stayed, and ended at the true value.
