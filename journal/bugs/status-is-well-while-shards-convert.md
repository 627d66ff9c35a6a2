# `status` and the alerts said that all was well while shards converted

**How it showed.** Every read got 503, and `status` printed "3 at full strength" and exited with 0.

**Found by** an independent test of the operator's tools.

**Cause.** A shard counted as served once replication had an owner, with one listed exception: waiting for a backup. Conversion came later, and was not on that list.

**Fix.** A shard counts as served only if its owner's runtime has opened it. Each report carries the shard's `Stage`, from which `status` says why it is shut. `holdfast_sealed_shards` counts every owned shard that is not open, so alert rules that are already deployed fire too. A new gauge would have needed new rules, which misfire while some nodes lack it.

`restore` also takes a conversion's steps for progress. By reading, it gave up on a shard that converted for over two minutes.

**Cost.** Link version 11: a byte for each replica at the end of a census's answer, where earlier versions do not look.

**Tests.** `ClusterHealthTest.aShardIsShutUntilItsOwnerHasOpenedIt` and `SlowRestoreTest.aConversionThatGetsOnIsWaitedForHoweverLongItTakes`. The first case on real nodes is now [refused at the start](upgrade-stays-shut-with-the-room-it-asks-for.md). Its heir has 0.1.0 raise the folders first, and passes.
