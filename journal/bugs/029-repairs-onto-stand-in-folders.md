# After a rebuild, repairs moved shards onto folders that stood in for volumes

**Fixed.** While a record is provisional, no repair or drain gives a seat to a node whose disk that record lacks (R6).

**How it showed.** Three of five nodes ran without their volumes during a rebuild. Two outages later, healthy shards had most of their copies on those folders. Mounting the volumes shut 3 of 7 shards.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Only the balancer held still.

**Fix.** `Repair` passes those nodes over, and all nodes while it has yet to hear of some shard's record after a rebuild. By R7 every shard of a missing volume stays provisional, so none of them writes to such a folder either.

**Test.** `RebuildStoriesTest.repairGivesNothingToANodeThatMayBeRunningWithoutItsVolume`.

**Cost.** Healthy shards may stay short of a copy, and a drain may wait, until the volumes are back or the loss is accepted. A node that is added meanwhile gets nothing either.

**Review.** The fix was broken. It passed over only the nodes that a provisional record names, but the records that name a missing volume may all be on missing volumes, and repair then filled its stand-in.
Now a disk that has no seat is given none while any shard is shut for a missing disk (`RebuildStoriesTest.repairGivesNothingToAnEmptyNodeThatNoRecordNames`).
The first case no longer fits, since by R7 none of its shards reopens. A copy of it with two stand-ins in place of three held.
A second review saw both tests fail without the fix.
