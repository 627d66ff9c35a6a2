# Exhausted disks hold back the timers that would free them

**Open.** Found by an independent test of the operator's tools, on real nodes. [The fix for timers](timers-filled-a-short-disk.md) caused it.

**How it showed.** On disks of 1,200 MB, timers stored 1 MB for each of 560 jobs, and others were to delete it. With about 640 MB free, writes still got 429 over five minutes after the last was due.

**The cause.** A disk is exhausted once its store has grown by 64 MB since it got short. All timers then wait, and only deletions or a larger disk can end that.

**Why that fix stays.** Without it, that run lost a node to a full disk before the rest recovered, and timers that delete nothing stop every node.
A turn could run, and be rolled back if it adds more than it deletes. That was not tried.

**Once, on starved cores,** two of the three nodes stopped with full disks 28 s after they were exhausted with nearly 500 MB free. It was not repeated or traced. A compaction may have taken the rest.

**The test.** `ShortOfDiskTest.aTimerThatDeletesItsObjectFiresThoughTheShardIsOutOfDisk` is expected to fail. None shows the stops.
