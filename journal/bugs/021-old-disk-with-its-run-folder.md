# One old disk that came back with its run folder lost writes

**Fixed,** for nodes and for the coordinator's members. Only the very file that a run wrote, in memory and untouched since, proves a disk current.

**How it showed.** A node's data folder and run folder were put back to copies. It was trusted, formed a majority with a lagging node, and five of eight writes were gone.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** A mark was believed wherever it came from, within one boot.

**The fix.** A mark is sealed with its file's device and inode, so a copy is void. A snapshot of a volume brings back the inode too, so a mark outside tmpfs never
proves a disk current. It still gives an older disk away (`RunFolder`, D2).

**The tests.** `MappedMarkFileTest.aCopyOfAMarkIsNone` and `aMarkOnADiskVouchesForNothingSinceASnapshotCouldBringItBack`, `RecoveryTest`,
and `EnsembleMemberTest.anOldDiskThatComesBackWithACopyOfItsMarkIsStillInDoubt`.

**The cost.** With a run folder on a disk, which is the default on macOS, every restart costs what a reboot does, and the process warns of it. The marks' formats changed,
so the first start of this build costs that too.

**What failed.** Our first version voided a mark on a disk altogether. That lost the evidence against a disk that went back alone.

**Review.** A plain `cp` onto an existing file keeps its inode, so such a mark was still believed. A node's mark now holds its file's time of last change, which a copy moves and stores to a mapped page do not,
and it vouches only while the two agree (`MappedMarkFileTest.anOldMarkThatIsCopiedOverItsOwnFileVouchesForNothing`). If anything else touches the file, or the kernel swaps its page out, the next restart may cost what a reboot does.
A coordinator's member moved its mark by system calls, each of which changed that time, so it was still open to this. Both kinds of mark are now kept by `MappedMark`
(`EnsembleMemberTest.andAlsoIfTheCopyIsWrittenOverTheMarksOwnFile`). The member's mark thereby has a new format, so its first start on this build costs what a reboot does: upgrade the members one at a time, or start them all.
We then looked for a sound disk that the rule distrusts. Real nodes were all killed, or all stopped, five times, under load and idle, and none lost its trust. After a `chmod` of every mark, all three started unproven, lost nothing,
and were trusted at the restart after that.
