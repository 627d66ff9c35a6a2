# Re-seeding did not finish under load

**Fixed.** A shard's writes yield to a replica that could not be filled otherwise, whether it is new or votes already (see the end). **Open** for a voter that is always slower than its shard: it catches up late, and does not stay.

**How it showed.** At 10 MB/s, with a table that took five seconds to sync, more than ten snapshots began in 80 s and none healed.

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

**A voter that could not catch up.** At first writes never yielded to a trusted voter, lest one bad disk slow a sound majority. But then even a sound voter that had been away stayed behind for good, if each fold was more than a pipeline.
Writes now yield to a voter as to a newcomer, with three differences (`Patience`, `Pacer`).

- They begin only when it has needed snapshots for 32 s, so a passing burst is not slowed.
- The shard keeps a least pace, which is [the ration](a-hopeless-newcomer-stopped-its-shard.md). A voter that falls a whole ration behind that pace is given up for a respite, and is then tried with half the pace, down to a sixteenth.
- Once it has caught up, writes are left alone for six times as long as they yielded.

The tests are `SeedingStoriesTest.aSoundVoterCatchesUpThoughEachFoldIsMoreThanItsPipelineHolds`, `butItDoesInTheEndWhileWritesGoOnAndThenTheyAreLeftAlone` and `aVoterThatTakesNextToNothingLeavesTheShardItsLeastPaceAndIsThenGivenUp`. Each fails if writes never yield to a voter.

**Its cost.** One slow voter can now slow a busy shard, for about a seventh of the time, to a third of its own speed or to the least pace. With 128 MB retained, that pace is at first 2 MB a second for all of an owner's shards that wait, and at last 128 kB.

**What is open.** A voter that is always slower than its shard can stay in sync only if the shard always goes at its speed, which would let one bad disk rule a sound majority. So it is a copy short for most of the time, until the load falls.
`SeedingStoriesTest.aVoterThatIsAlwaysSlowerThanItsShardCatchesUpAllTheSame` asks for it within about a minute, and is expected to fail: that voter's copy takes over five minutes.

**What failed first.** We gave a voter a fixed term, which doubled after each respite. A shard that keeps growing gains more in a respite than the next term can copy.
