# A restored shard that lost every copy along with the coordinator stayed sealed

**Fixed.** Once every shard of a restore has opened, each node notes that in its data folder, and a rebuild carries the note over (R1).

**How it showed.** A cluster had been restored, perhaps years before. It lost the coordinator and all three copies of a shard. After the rebuild and `accept-loss`, that shard
awaited a restore, and nothing but the old backup could open it.

**Found by** a reading of what the documents admitted at fbaa771, as one of [the suspicions](suspicions.md).

**Cause.** Only the shard and the coordinator knew that it had opened, and how many epochs it had been through in earlier clusters.

**Fix.** `RestoreFile` keeps those epochs for all shards. A node's report to a rebuild includes them, and any one node's are enough (`RestoredShards.carryOver`).

**Test.** `LossAfterRestoreIT.aShardThatLosesEveryCopyAlongWithTheCoordinatorNeedsNoBackupToReopen`. A review saw it fail without the fix.

**Cost.** A new file, `restored`, in the data folders of a restored cluster, and one read of the coordinator for each shard by a node that lacks it. A node's report has a new
field, so `rebuild-coordinator` must be of the nodes' build. The report now has a format of its own, and the command names any node that uses another (`RebuildingTest`).

**What is left.** If the coordinator is lost before the restore is complete, or every node's disk with it, such a shard still needs the backup.
