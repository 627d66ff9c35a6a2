# A restored cluster's backup lacked whole shards

**Fixed.** What a restore logs is never uploaded as entries. Such a shard begins with a base.

**How it showed.** An independent test of the backup restored a cluster, and then restored the new cluster's backup. That had 1,728 of 2,001 objects, with no error. After a fast clock in the old cluster it had 17 of 60.

**Cause.** A shard whose log still began at 0 was uploaded from an empty base, with the restore's chunks as entries. A chunk has the old cluster's head. One that began with the old ledger was taken for bookkeeping and left out. One that began with the old clock was taken for a write of that time, and the shard stopped there.

**Fix.** Only a log of nothing but barriers gets the empty base (`OwnedLog.isBlank`). From format 12, bookkeeping is marked by having no row in the [backlog](../the-backups-backlog.md). Before it, an entry is void only if it holds nothing else.

**Backups that have the flaw.** `Loading` follows a restore through the entries. It ignores their stamps, and refuses the moment if a position is missing. An upgraded node gives each restored shard that still has the empty base a real one.

**Tests.** `FlawedBackupsTest`, for the files. Each seed of `simulate --backups` now backs up the clusters that it restores, and 130 of 400 fail with the nodes of 2d95dd09.
A real backup of 2d95dd09 with 1,728 of 2,001 objects was refused, and was whole once its nodes had been upgraded.

**Cost.** A restored cluster's backup is whole once its bases are uploaded, at 16 MiB a second a node.
