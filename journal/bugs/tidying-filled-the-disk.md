# The compaction that was meant to free a short disk filled it

**Fixed, but for a disk that has no room to copy the rows that are left.** No saved write was affected. Found by a tester of the fix for [a full disk](a-stranger-fills-the-disk.md).

**How it showed.** Three nodes had 520 MB free each, and 24 clients stored objects of 1 MB. Within two seconds of the warning, nodes stopped with "No space left on device" in the compaction, in four runs of four.
Timers then deleted every object. Six minutes later the tables had not shrunk, and every write still got 429.

**The cause.** The compaction began at the first short check, if the tables' size and 64 MB were free. That left out the rows in memory, which it flushes and then copies, and the writes that still got in.
The same guard counted deleted rows, which a compaction does not write. With no writes, nothing ever changed either side of it.

**The fix.** The first compaction waits ten seconds, until the owners refuse writes. `Tidying` decides on the store's own thread, once the write-back has drained, and counts the rows in memory twice.
If the tables' size does not fit, it scans the store and goes by the rows that are left, unless a backup has pinned the deleted ones.

**That was not enough.** Run again, the case wrote 135 MB a second, and all three nodes stopped in RocksDB's own flushes and compactions, before any tidying. A disk was checked once a second, and an owner acted at its own next check.
Now a disk that is within 1 GB of being short is looked at twenty times a second, an owner refuses as soon as it hears, and the rows in memory count towards the room for a compaction.

**Three more ways past the reserve** were found by a review, and are mended.

- The checks shared a thread with the probe's write, which waits longest just when the disk fills fast. They now have their own.
- Rows in the write-back were not counted, and those in RocksDB's memory only for their compaction, not for their flush. Both now count twice.
- A new owner took writes for up to a second. A follower now knows beforehand that most voters are short, and refuses from its first request.

With 64 clients that wrote about 150 MB a second, and 520, 900 and 1,400 MB free, no node stopped, either with the first two mends or before them. They left at least 325 MB free, where 223 MB were left before. So only the tests show these three.

**The tests.** `TidyingTest`, `HeadroomTest` from `soDoesOneThatHasNoRoomForACopyOfThem` on, `ShortDisksTest`, and `ShortOfDiskTest.aNewOwnerRefusesFromItsFirstRequest`. Those of the three mends were seen to fail without them.
So was `ShortDisksTest.writesAreRefusedWithoutWaitingForAReviewAndAnnouncementsForgetNothing`, without the refusal that comes as soon as an owner hears.

**The cost.** Every five minutes, a node that is very short may read as many bytes of live rows as it has free. Writes are refused sooner, by twice the rows in memory: at most 128 MB on an idle node, and about 900 MB on one whose store is far behind. A node has one more thread. No format changes.

**Tidying [wrote two copies](tidying-wrote-two-copies.md),** and could still stop an idle node. That is mended.

**What is left.** The last 256 MB of the reserve are fixed. They must hold what is written in 50 ms, or in a second if that is over 1 GB, and the entries that the store has yet to get. We could not write fast enough to overrun them.
A compaction needs room for the rows that are left, or 2 GB if that is less, and 64 MB besides. With less, the room of deleted rows does not come back until more are deleted or an operator makes room.
`TidyingTest.deletedRowsAreFreedThoughThereIsNoRoomToCopyTheOthers` is expected to fail. Compacting a range at a time would not bound it, since each of the newest tables spans all keys.
No compaction can pass that test: a table is freed only whole, once all its live rows have been copied, and there they exceed the room. The reserve keeps that room from clients, and now [from timers](timers-filled-a-short-disk.md), so it takes something else, such as another program, to bring this about.
A ballast file would not keep it from a program that goes on writing, and was not built. If the node gives the ballast up in time, that program takes the room. If not, the disk fills sooner, and the node stops.

**A tester's attack on the latest fix.** At 46ddd6dc, RocksDB's own flushes and compactions still stopped nodes in three of six runs with 520 MB free; with 4493e7fc, four runs with 32 clients and 480 to 580 MB free stopped none, and never had under 138 MB free. In one slower run at 46ddd6dc, tidying took the tables from 172 to 32 MB, writes resumed, and the 34 objects that had not expired survived a kill of all nodes.

**A tester's attack, at 8f615c05.** The tester reran the tester's case once; 88 MB were left at the lowest, and no node stopped.
