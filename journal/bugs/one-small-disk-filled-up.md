# A disk that runs out before its peers' is filled until its node stops

**Open.** A fix was built, and undone. Found by a review of [the fix for timers](timers-filled-a-short-disk.md).

**The cause.** An owner heeds exhausted disks only if they are most of its shard's. It goes on sending entries and snapshots to one that it could do without.

**What was tried.** At 22abb1f2 a shard wrote nothing to such a disk. A follower was sent neither entries nor a snapshot until another voter failed, an owner handed over, and repair replaced the copy if there was a spare.
On real nodes, with 800 MB of data and one disk of 600 MB, that node stayed up with 322 MB free, or 215 MB during a snapshot. It caught up once the disk was enlarged.

**Why it was undone.** An independent test of that fix stored 500 MB beside one disk of 1,000 MB, and then deleted it all. A disk counts as exhausted once its store has grown by 64 MB since it got short, which happened with 568 MB free.
So that copy never heard of the deletions, and every shard stayed at two copies for good. Without the fix it keeps three. A copy that is lost on a half-empty disk is worse than a node that stops on a full one.

**Not tried.** Sparing a disk only when little is really free. That needs a third degree in the frames, and a compaction could still fill the disk first.

**The tests.** `AilingDiskStoriesTest.aFollowerThatIsOutOfDiskIsSentNothingUntilItHasRoom` and `aVoterThatIsOutOfDiskTakesNoSnapshot` are expected to fail.
