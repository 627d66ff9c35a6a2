# A spared disk refused the snapshot that its shard needed

**Fixed.** It came with [the guard of full disks](one-small-disk-filled-up.md), and is in no release. Nothing is lost.

**Found by** an independent test of that guard, by reading and then on real nodes.

**How it showed.** One voter was exhausted, with 60 MB free, and needed a snapshot of under a megabyte. The link between the other two was cut, and both still reached it. The shard answered no read for the 90 s that we waited, and `status` counted none as shut.
If one of the two died instead, or the third had room, reads were answered within five seconds.

**Cause, by reading.** Two nodes judge whether the disk is needed. The owner hears no other follower, and calls it back (`ProgressTracker.maySpare`). The receiver hears both, so it takes only a snapshot of under half its copy's size (`SnapshotReceiver.isOutOfDiskAndNotNeeded`).

**Fix.** The receiver weighs a snapshot only if its first part is on credit. An owner without a majority waits for no credit, so its parts already said that. An offer's first part now always is on credit, even if live writes have paid for it. No frame changes.

**Cost.** A busy shard whose owner has yet to hear that a disk is exhausted may send it one snapshot that is not weighed. It must still fit (F1).

**Tests.** `AilingDiskStoriesTest.andTakesTheSnapshotThatItsOwnerNeedsThoughItHearsBothOthers` failed without the fix. [The script](../../faults/outside/mended/a-spared-disk-refuses-the-snapshot-that-is-needed.py) now passes, in one run.
