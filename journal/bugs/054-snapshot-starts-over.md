# Re-seeding did not finish under load

[Catching up from disk](../catching-up-from-disk.md) has since replaced these mends. Only the voter that is always slower than its shard is still open.

**Fixed** for a new replica: a shard's writes yield to one that could not be filled otherwise. **Open** for a trusted voter that is slower than its shard. We made writes yield to that too, and undid it (see the end).

**How it showed.** At 10 MB/s, with a table that took five seconds to sync, more than ten snapshots began in 80 s and none healed.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The entries after a snapshot were pinned for a fixed second, so they were gone when the install ended.

**The fix.** That time doubles with each snapshot that starts over, up to 32 s (`Shipper`). It is a second again once the member is close behind, or has restarted.

**The test.** `SeedingStoriesTest.aNewcomerWhoseInstallTakesSecondsCatchesUpWhileWritesGoOn`.

**The cost.** If the owner's memory is full, the shard's writes may be refused for that long.

**What we did not do at first.** We did not pin for a receiver that is slower than the shard. Writes would take up all the room that it makes, so no part would ever carry keys, and it would slow the shard for good.
Nor did we trace why an overloaded show once stayed a replica short until its crowd had gone.

**Review.** Seed 5102259 of `simulate --losses` still failed, and its followers were no slower than the others. The shard wrote all that one window let through, and a member that was catching up had the same window,
so it could keep its distance but never gain. A member that has yet to be sent durable entries now gets a snapshot's pipeline on top of its window, 12 MB in place of 4 MB, and still only while its link has room (`Shipper.hasWindow`).
Twice the window was not enough: two seeds still failed with it. The test is `SeedingStoriesTest.aFollowerCatchesUpWithAShardThatWritesAllThatItsWindowLetsThrough`, and the 2,000 seeds from 5100900 pass, where five had failed.

A second review ran the 3,000 seeds from 5100001, and 5100968 failed from a sibling. That shard wrote all that its folds made room for, and the follower that was behind took only as much,
since it too folded once a period. A follower that turns entries away for want of room now folds at once (`Follower`). The test is
`SeedingStoriesTest.aFollowerCatchesUpWithAShardThatWritesAllThatItsFoldsMakeRoomFor`. We also tried keeping the pin for as long as a receiver gains, and left that out, since the wider window made it needless.

**A newcomer that is slower than its shard.** That case stayed open, and the simulator found a sibling with seed 27022191 of `--losses`, at 124aef8. Its receiver was as quick as any, but one fold was more than a pipeline,
so the pin lapsed at the first large fold, and 94 snapshots began in two minutes. With other bounds the pin holds, and writes take all the room that the receiver makes.

Writes now yield to a newcomer, which is a learner or a copy that is not trusted (`Pacer`). They do so from its third snapshot, or once the shard has outrun the keys by more than a node retains, until it is close behind.
The shard may then write a third of what the newcomer takes, and the snapshot needs no credit. So the entries dwindle, and the keys go twice as fast as the shard can grow.
The tests are `SeedingStoriesTest.aNewcomerThatStagesMoreSlowlyThanTheShardWritesIsFilledAllTheSame` and the four after it.

**Its cost.** Such a shard is as slow as a third of its newcomer while the copy lasts, and answers 429 to the other writes. During the install it takes a window of writes, and then [a ration](a-hopeless-newcomer-stopped-its-shard.md). If that newcomer hangs before its install, the shard's writes wait for up to 32 s, [though its reads and timers do not](timers-wait-for-a-newcomer.md).
It does not wait for [one that has died](a-dead-newcomer-stopped-its-shard.md), or [again and again in vain](a-hopeless-newcomer-stopped-its-shard.md). A newcomer with a failing disk is best drained or stopped.

**What was tried and failed.** We first allowed a window of writes and half of the keys sent, and only from the third snapshot. Where the pin held, the first two lasted so long that the shard had grown out of reach.
And a patience of one second lost a nearly finished copy to one slow sync.

**What is open.** Writes never yield to a trusted voter, which keeps its old copy meanwhile. One that is always slower than its shard stays behind until the load falls, and so can a sound one that has been away, if each fold is more than a pipeline.
The shard is a copy short meanwhile. Three stories in `SeedingStoriesTest` show that, and are expected to fail: `aVoterThatIsAlwaysSlowerThanItsShardCatchesUpAllTheSame`, `butItDoesInTheEndWhileWritesGoOnAndThenTheyAreLeftAlone`
and `aSoundVoterCatchesUpThoughEachFoldIsMoreThanItsPipelineHolds`.

**What was tried for voters.** We first gave a voter a fixed term, which doubled after each respite. A shard that keeps growing gains more in a respite than the next term can copy.
Then writes yielded to a voter that had needed snapshots for 32 s, as to a newcomer, but with [the ration](a-hopeless-newcomer-stopped-its-shard.md) as a least pace. The last two of those stories passed with that.

**Why it was undone.** A tester of the fix found two new bugs. [One slow voter stopped a sound majority](a-slow-voter-stopped-a-sound-majority.md), which is worse than a copy that stays behind, and [a voter's copy escaped the repair rate](a-voters-copy-escaped-the-repair-rate.md).

**A tester's attack, at 8f615c05.** The tester reran the slow voter's case once with the pacing undone; no read of 764 was refused, timers were at most 16 ms late, and the longest gap in writes was 0.2 s. The tester did not rerun the case of the repair rate.

**Replacing it took minutes,** since a voter was given up only after its snapshot, and once half of its backlog was lost ground. It is now given up as soon as the shard has outrun it by more than a node retains.
The test is `SeedingStoriesTest.thatDoesNotWaitForTheEndOfItsSnapshot`. The story before it had failed with the salt 5309, and now passes with that and five others. The cost is that a voter may be replaced which would still have caught up.

**Why the rest is a limit.** A voter that is in sync has synced all but 4 MiB of the log. If its disk takes less than the shard writes, its backlog grows by the difference, and a snapshot leaves it the entries of that time to take. So either the shard writes less or the voter is not in sync.
Likewise, the entries that are written during a snapshot must be kept until it is installed. If they exceed the owner's spare disk, some writes wait or the snapshot is in vain. Only a shard that overwrites its own rows could do with less, by sending the difference between two snapshots. That was not built.

**Tried again on today's throttle.** We let writes yield to every member that is being seeded, voters too. `aVoterThatIsAlwaysSlowerThanItsShardCatchesUpAllTheSame` then passed.
But the show made 94 versions in ten seconds where it makes over 1,500, and `aSlowVoterStopsNoWriteReadOrTimer` lost its writes from the seventh second. The second story still failed, since the voter falls behind again as soon as the writes are let go.
So that was undone too. A disk that takes less than its shard writes can only catch up if the shard writes less, and those stories demand opposite things of the same cluster.
