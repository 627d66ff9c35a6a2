# The coordinator never synced its folder

**Fixed.**

**How it showed.** After an emulated power cut that undid unsynced names, three members had forgotten every write since their last election, and every node refused them. POSIX allows that, though ext4 and XFS probably hide it.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** ZooKeeper syncs a new file of its log, and the snapshots and epochs that it renames into place, but not their folder.

**The fix.** `MarkingLog` and `MarkingPeer` sync the folder after each of those, before the mark moves. Reading found two more of the kind, which are synced too and have no test: a log that a leader has had cut back, and the name of `current` itself after a first start or a refill.

**The cost.** One more sync for each new file.

**The test** is `EnsembleMemberTest.theNameOfEachNewFileIsSyncedBeforeTheMarkMoves`, which reads the order of syncs from the JDK's flight recorder.
