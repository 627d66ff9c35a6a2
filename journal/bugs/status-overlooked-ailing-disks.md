# `status` said that all was well while disks were short, or one hung

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** With 230 MB free, 60 of 60 writes got 429, and `status` exited with 0. It did so too, in one run of two, 30 s after all syncs of one idle node had hung. The next restart in turn then left no majority.

**The causes.** An owner reported a short disk only for a shard that it was converting. And an idle node syncs nothing, so it timed nothing.

**The fix.** `status` lists the shards that refuse writes, and exits with 5, so that nodes can still be restarted with larger disks. A node syncs its probe's file every five seconds.
After 15 s with no such sync it counts as stalled, and so is in sync for no owner (`RoomProbe`).

**The cost.** One small sync every five seconds. A hung disk still passes for sound for up to 16 s.

**The tests** are `ClusterHealthTest.aShardThatRefusesWritesIsReportedThoughItHasAllItsCopies` and `AilingDiskStoriesTest.anIdleShardIsNotAtFullStrengthWhileADiskHangs`. Both of the tester's scripts pass.
