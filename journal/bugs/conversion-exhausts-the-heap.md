# All shards converted at once, and their nodes died

**How it showed.** Three nodes with 512 shards and heaps of 256 MB ran out of memory on their first start after 2a26d29. With larger heaps and more shards, the log's bound on unsynced bytes halted them.

**Found by** an independent test of the operator's tools.

**Cause.** Each shard read and logged a megabyte without asking for room, and kept it while it waited for disk.

**Fix.** One list for the node, `Migrations`, lets four shards at a time read an entry, and only those whose log and disks have room. A shard that waits holds no rows. One with nothing to convert never joins the list.

**Cost.** Shards open one after another, so a small one can wait for large ones. Four that lose their majority in mid-entry hold up the node's others until they get it back or are fenced. The time was not measured.

**Tests.** `MigrationTest.onlyAFewOfANodesShardsHoldAnEntryAtOnce` and `norWhileTheLogHasNone`. The case on real nodes passes. Nothing else was tried.
