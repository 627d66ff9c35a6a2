# Exhausted disks hold back the timers that would free them

**Fixed.** Found by an independent test of the operator's tools, on real nodes. [The fix for timers](timers-filled-a-short-disk.md) caused it.

**How it showed.** On disks of 1,200 MB, timers stored 1 MB for each of 560 jobs, and others were to delete it. With about 640 MB free, writes still got 429 over five minutes after the last was due.

**The cause.** A disk is exhausted once its store has grown by 64 MB since it got short. All timers then wait, and only deletions or a larger disk can end that.

**Why that fix stays.** Without it, that run lost a node to a full disk before the rest recovered, and timers that delete nothing stop every node.

**The fix.** On exhausted disks a timer or an answer still has its turn. That is saved if it shrinks the store. Otherwise it is undone, and its object's own work waits until there is room.
A deletion takes room before it gives any, so a node's owners may write only 8 MiB in this way during one shortage, half of it only in turns that free eight times what they write (`LastReserve`).

The first version read the old values through the object's tables. By reading, that could have cached the row of a call that only the log knows, and brought it back later. It now keeps nothing.

**The cost.** A handler may run once in vain for each shortage. The room comes back only with the next tidying, within five minutes. A timer that would delete still waits behind one of its own object that would not, and messages wait whatever they would do.

**Once, on starved cores,** two of the three nodes stopped with full disks 28 s after they were exhausted with nearly 500 MB free.
`a-small-disk-stops-its-node.py --timers` repeats that: at c623e1b5 nodes stopped, since RocksDB could not write a table. A store can grow well past its reserve before all its owners have heard, and a compaction of it then no longer fits.
Now none begins unless the largest would fit, also at a start, and what one has yet to write counts as taken (F1). In the same case no node stopped, and the one that we looked at had 364 MB free. Each was run once.
While compactions are held, reads ask more tables, and overwritten rows go only with a tidying. We did not use RocksDB's own limit on space, whose refusals its counter of errors cannot tell from a full disk.

**The tests.** `ShortOfDiskTest`, from `aTimerThatDeletesItsObject…` on. `WorkshopSimulationTest.andWhileDisksKeepRunningOut` checks the undone turns against a model, and passed 200 seeds. `HeadroomTest.noCompactionBeginsUntilItFitsAndNoWriteWaitsForOne` is for the stops.
