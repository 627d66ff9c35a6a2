# One old disk that came back with its run folder lost writes

**Fixed,** for nodes and for the coordinator's members, unless somebody writes an old mark's bytes into the live file in memory.

**How it showed.** A node's data folder and run folder were put back to copies. It was trusted, formed a majority with a lagging node, and five of eight writes were gone.

**The cause.** A mark was believed wherever it came from, within one boot.

**The fix.** A mark is sealed with its file's device and inode, so a copy is void. A snapshot of a volume brings back the inode too, so a mark outside tmpfs never
proves a disk current. It still gives an older disk away (`RunFolder`, D2). An overwritten mark is caught only if the disk is also [behind its progress](025-all-disks-rolled-back.md).

**The tests.** `MappedMarkFileTest.aCopyOfAMarkIsNone` and `aMarkOnADiskVouchesForNothingSinceASnapshotCouldBringItBack`, `RecoveryTest`,
and `EnsembleMemberTest.anOldDiskThatComesBackWithACopyOfItsMarkIsStillInDoubt`.

**The cost.** With a run folder on a disk, which is the default on macOS, every restart costs what a reboot does, and the process warns of it. The marks' formats changed,
so the first start of this build costs that too.

**What failed.** Our first version voided a mark on a disk altogether. That lost the evidence against a disk that went back alone.
