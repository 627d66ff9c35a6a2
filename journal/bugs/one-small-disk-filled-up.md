# A disk that ran out before its peers' was filled until its node stopped

**Fixed,** unless a majority needs that disk. Found by a review of [the fix for timers](timers-filled-a-short-disk.md).

**How it showed.** One of three nodes had 600 MB, and clients stored 800 MB. No write was refused, since two disks had room, and the third node stopped when its disk was full. A voter's snapshot filled it likewise.

**The cause.** An owner heeded exhausted disks only if they were most of its shard's.

**The fix.** A shard writes nothing to an exhausted disk that it can do without (`ProgressTracker.maySpare`). Such a follower is sent neither entries nor a snapshot, such an owner hands over, and repair replaces the copy if there is a spare node.
The shard is reported as short meanwhile. The copy catches up when there is room, or when another voter fails.

**Not chosen.** Having the follower refuse what it is sent. It cannot tell whether a majority needs it, and a shard whose disks are all exhausted must still be taken over and read.

**The cost.** The copy falls behind while its disk may still have some hundred MB free, or about 2 GB beside a large store, where it used to be kept up until the node stopped. No format changes.

**What is left.** If another voter fails, the spared one catches up whatever its room, and its node can stop. We tried leaving it alone then too, and the shard answered no read, though the copy lacked only one hold.
`AilingDiskStoriesTest.aVoterThatIsOutOfDiskTakesNoSnapshotEvenIfTheMajorityNeedsIt` is expected to fail.

**The tests** are those of `AilingDiskStoriesTest` from `aFollowerThatIsOutOfDiskIsSentNothingUntilItHasRoom` on. Six fail without the fix.
On real nodes, once each, the small disk kept 322 MB free under the writes and 215 MB under the snapshot. It caught up once it was enlarged, and every value was read with another node stopped.
