# Shards without a majority kept all others from being converted

**Fixed.**

**How it showed.** Two nodes of five died during an upgrade from an earlier format. 23 shards that still had a majority were not converted in 90 s, and answered 503.

**Found by** an independent test of the operator's tools, on real processes.

**The cause.** A node converts four entries at a time. One that gets no majority kept its place for good.

**The fix.** Such an entry gives up its place after three seconds. Every other shard must then have a round confirmed before it makes its next, so that those without a majority do not each take memory (`Migrations`).

**The cost.** Each loss of a majority can leave four more entries in memory.

**The test** is `MigrationTest.shardsThatHaveLostTheirMajorityMakeWayAndNoMoreSuchTakeMemory`.
