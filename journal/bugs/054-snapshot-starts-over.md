# Re-seeding did not finish under load

**Fixed for a slow install,** of up to about 32 s. A receiver that always stages more slowly than the shard writes still starts over, as `SeedingStoriesTest.aNewcomerThatStagesMoreSlowlyThanTheShardWritesIsFilledAllTheSame` shows.

**How it showed.** At 10 MB/s, with a table that took five seconds to sync, more than ten snapshots began in 80 s and none healed.

**The cause.** The entries after a snapshot were pinned for a fixed second, so they were gone when the install ended.

**The fix.** That time doubles with each snapshot that starts over, up to 32 s (`Shipper`). It is a second again once the member is close behind, or has restarted.

**The test.** `SeedingStoriesTest.aNewcomerWhoseInstallTakesSecondsCatchesUpWhileWritesGoOn`.

**The cost.** If the owner's memory is full, the shard's writes may be refused for that long.

**What we did not do.** We did not pin for a receiver that is slower than the shard. Writes would take up all the room that it makes, so no part would ever carry keys, and it would slow the shard for good.
Nor did we trace why an overloaded show once stayed a replica short until its crowd had gone.

**Review.** Seed 5102259 of `simulate --losses` still failed, and its followers were no slower than the others. The shard wrote all that one window let through, and a member that was catching up had the same window,
so it could keep its distance but never gain. A member that has yet to be sent durable entries now gets a snapshot's pipeline on top of its window, 12 MB in place of 4 MB, and still only while its link has room (`Shipper.hasWindow`).
Twice the window was not enough: two seeds still failed with it. The test is `SeedingStoriesTest.aFollowerCatchesUpWithAShardThatWritesAllThatItsWindowLetsThrough`, and the 2,000 seeds from 5100900 pass, where five had failed.

A second review ran the 3,000 seeds from 5100001, and 5100968 failed from a sibling. That shard wrote all that its folds made room for, and the follower that was behind took only as much,
since it too folded once a period. A follower that turns entries away for want of room now folds at once (`Follower`). The test is
`SeedingStoriesTest.aFollowerCatchesUpWithAShardThatWritesAllThatItsFoldsMakeRoomFor`. We also tried keeping the pin for as long as a receiver gains, and left that out, since the wider window made it needless.
