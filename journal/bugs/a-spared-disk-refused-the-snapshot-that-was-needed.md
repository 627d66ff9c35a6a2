# A spared disk refused the snapshot that its shard needed

**Open.** It came with [the guard of full disks](one-small-disk-filled-up.md), and is in no release. Nothing is lost.

**Found by** an independent test of that guard, by reading and then on real nodes.

**How it showed.** One voter was exhausted, with 60 MB free, and needed a snapshot of under a megabyte. The link between the other two was cut, and both still reached it. The shard answered no read for the 90 s that we waited, and `status` counted none as shut.
If one of the two died instead, or the third had room, reads were answered within five seconds.

**Cause, by reading.** Two nodes judge whether the disk is needed. The owner hears no other follower, and calls it back (`ProgressTracker.maySpare`). The receiver hears both, so it takes only a snapshot of under half its copy's size (`SnapshotReceiver.isOutOfDiskAndNotNeeded`).

**To try.** Let the sender say whether a snapshot is only an offer.

**Test.** [The script](../../faults/outside/open/slow/a-spared-disk-refuses-the-snapshot-that-is-needed.py).
