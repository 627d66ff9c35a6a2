# After a rebuild from old disks, ids were given out twice

**Fixed.**

**How it showed.** The coordinator was lost, and rebuilt from old copies of all disks. A new hold got the id of one that had been lost, and the provider saw two charges for that id.

**Found by** a review of the limits that [024](024-replaced-disks-in-a-rebuild.md) records, and then shown in the simulator.

**The cause.** A rebuild cannot tell old disks from current ones, and `timeline()` changed only with a loss that was known.

**The fix.** Every rebuild begins a timeline. Its name has the generation's first epoch, and 32 bits of its random token, since two rebuilds from the same disks choose the same number.

**The cost.** Ids that include the timeline are some 18 characters longer after a rebuild. The fix also made [timelines flip during an upgrade](timelines-flipped-in-a-rebuilt-cluster.md), which is mended.

**The test** is `LostWitnessStoriesTest.rebuildsFromOldDisksGiveNoIdOutTwice`.
