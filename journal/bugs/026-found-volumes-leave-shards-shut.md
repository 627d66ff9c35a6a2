# Found volumes left shards shut

**Fixed.** Each disk has a mark of its own (D2).

**How it showed.** Two nodes ran once with their volumes unmounted, and then got them back. All three disks were intact, and `status` said that a majority was lost.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The run on the empty folder wrote the node's one mark, and the volume was then behind it.

**The fix.** The disk's number is in the mark's name and in its seal. The volume comes back unproven, as after a reboot, or lost if it is behind its own mark. The runbook's step of emptying the run folder is gone.

**The tests.** `MappedMarkFileTest.eachDiskMeetsItsOwnMarkAndNoOther` and `OldDiskStoriesTest.volumesThatWereMissingForOneRunReopenTheirShard`.

**The cost.** Each disk that a node has had leaves a file of 56 bytes until the next reboot.

**Review.** We ran the case that first showed it again, and it held. So did a series of power cuts with torn writes and wiped disks. The unit test fails once the disk's number is left out of the mark.
