# With fairly full disks, a new disk's snapshot started over for ever

**Fixed,** at the cost of refused writes.

**How it showed.** A shard of 1 GB took 10 MB a second, and its sound disks had 1.4 GB free. A new disk's snapshot began twelve times in two minutes, and left 5.4 GB of dead tables there.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** The entries after a snapshot wait in the archive, and are dropped when that has no room. The next snapshot ran at the same pace. A copy that was given up got only a tombstone, which nothing compacted.

**The fix.** An owner counts how often a member's entries were lost under it. After once, its copy waits for no credit. After twice, the shard writes a third of what a newcomer takes, then a ninth, and so on (`Seeding`).
The tables of a copy that is given up are deleted at once (`Staging`).

**Tried first.** The writes were let go once the newcomer was trusted. It could gain trust just as its next entries were lost, and then stayed behind as a voter. They now yield until it has caught up.

**Not chosen.** Telling the owner how much room the archive has. That would save a try, but room changes, and a block can be lost in other ways.

**The cost.** Such a copy passes `--repair-rate`, and its shard may answer 429 meanwhile.

**The tests** are `CatchUpStoriesTest.aNewDiskIsFilledThoughTheArchiveNeverHasRoom` and `RocksStoreTest.aCopyThatIsGivenUpLeavesNoTable`.

**A voter that has kept its disk** still started over for ever, since no write yielded to a voter. They now yield to it likewise, but only during its snapshot, and only if it was the snapshot's size that defeated it.
If most of its backlog was ground that it lost, it is [a slow voter](054-snapshot-starts-over.md), and is replaced or left behind as before.
Our first try slowed the shard by half for a voter that took a sixtieth of its writes: entries that were lost left the backlog, and so counted as taken.

The tests are `CatchUpStoriesTest.writesYieldToTheSnapshotOfASoundVoterThatCouldNotBeFilledOtherwise`, which fails without the fix, and `SeedingStoriesTest.norWhenItsEntriesAreLostAgainAndAgainForWantOfRoom`, which failed with that first try.
`andSoIsAVoterThatHasKeptItsDisk` allows no refusal, and is still expected to fail. What is written during a snapshot must be kept somewhere, and there the owner has no room for it. The receiver could keep it, which we did not build.
