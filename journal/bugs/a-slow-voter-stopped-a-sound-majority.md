# One slow voter stopped a sound majority's writes, reads and timers

**Fixed, by undoing the change that caused it.** Writes do not yield to a trusted voter.

**How it showed.** One follower's syncs took 3 s, under 50 writes of 100 kB a second, each of which set a timer. No write succeeded for over 26 s, reads were refused, and timers fired 22 s late. Nothing was lost. At fd075b4 the two sound nodes carried that load, with timers 19 ms late.

**Found by** a tester of [the change that made writes yield to a voter](054-snapshot-starts-over.md), on real processes at aa9567a.

**Cause.** Timers that had been set at the earlier rate kept coming due at that rate. They used up [their reserve](timers-wait-for-a-newcomer.md), and then the whole ration.

**Fix.** The pacing for voters is gone. We did not try to give it up only once timers overdraw. That would add one more mechanism, and one bad disk would still slow a sound majority.

**Test.** `SeedingStoriesTest.aSlowVoterStopsNoWriteReadOrTimer`. With the pacing, its writes failed from the 33rd second, and its reads of expired holds from the 34th. It replaces a story which demanded that a slow voter slow its shard to the least pace.
We reran the tester's case once on real processes. No write or read was refused, and timers were at most 20 ms late.

**Cost.** A voter that is always slower than its shard [stays behind](054-snapshot-starts-over.md) again.
