# With thousands of shards, refilling one disk killed the healthy nodes

**Fixed.**

**How it showed.** Three nodes with the default heap had 8,192 nearly empty shards, and one got an empty disk. About 40 s later the other two ran out of heap.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** An owner pins the store once for each shard that it sends, and each pin read the whole catalog into memory. That came to the square of the shards: 6 GB here.

**The fix.** A pin keeps nothing of the catalog, and reads a shard's one row when it is asked about that shard (`PinnedStore`). Donors, candidates' sources and backups use the same pin.

**Not chosen.** Opening each export only when its turn comes. Each opening waits for the write-back to drain, and those that are asked for together share one drain.

**The cost.** A backup reads one more row twice for each chunk.

**The test** is `RocksStoreTest.aPinTakesNoMemoryForTheShardsThatItDoesNotRead`.
