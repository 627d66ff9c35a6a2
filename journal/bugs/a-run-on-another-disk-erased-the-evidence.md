# A run on another disk erased the evidence against an old copy of the first

**Fixed.**

**How it showed.** In a story, all of a shard's nodes ran once without their volumes, and then got old copies of them. The shard reopened without its later writes, however old the copies were.

**Found by** reading, in the review of [D9](025-all-disks-rolled-back.md).

**The cause.** The coordinator kept one last run and one note of progress for each node, and each speaks only of its own disk.

**The fix.** Before a run on another disk is counted, both are set aside under the name of the disk that they speak of. A starting node asks about its disk, not its name (`DiskEvidence`).

**Not chosen.** Always writing the notes under the disk's name. Their count is a node's receipt (D7), and 0.1.0 must find it where it is. The new znodes belong to format 7, so a change of disk before `finish-upgrade` still leaves no evidence.

**The cost.** Two small znodes for each disk that was ever replaced, until a rebuild, and a few more writes when a node starts on another disk.

**The tests.** `OldDiskStoriesTest.oldDisksAreStillKnownAfterARunOnOthers`, and `DiskEvidenceTest` against a real ZooKeeper.
