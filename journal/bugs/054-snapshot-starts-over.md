# Re-seeding did not finish under load

**Fixed for a slow install,** of up to about 32 s. A receiver that always stages more slowly than the shard writes still starts over.

**How it showed.** At 10 MB/s, with a table that took five seconds to sync, more than ten snapshots began in 80 s and none healed.

**The cause.** The entries after a snapshot were pinned for a fixed second, so they were gone when the install ended.

**The fix.** That time doubles with each snapshot that starts over, up to 32 s (`Shipper`). It is a second again once the member is close behind, or has restarted.

**The test.** `SeedingStoriesTest.aNewcomerWhoseInstallTakesSecondsCatchesUpWhileWritesGoOn`.

**The cost.** If the owner's memory is full, the shard's writes may be refused for that long.

**What we did not do.** We did not pin for a receiver that is slower than the shard. Writes would take up all the room that it makes, so no part would ever carry keys, and it would slow the shard for good.
Nor did we trace why an overloaded show once stayed a replica short until its crowd had gone.

**Still open.** Seeds 5101300 and 5101820 of `simulate --losses` pass now, but 5102259 does not. Its snapshots are all installed, and the followers then fall behind again.
It has a window of 207 bytes on a round trip of 6 ms and retains 223 bytes, so we take them for followers that are slower than their shards.
