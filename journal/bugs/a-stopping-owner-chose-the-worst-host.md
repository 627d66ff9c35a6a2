# A stopping owner handed the hot show to the worst host

**Found by** a tester who ran the full sale on five separate machines, and restarted nodes in turn. The show went to a host that lost 64% of its CPU, stayed there for 34 s, and fell 28 s behind.

**Cause.** Probation is yes or no. Both followers were on it, so the shard's number chose between them. The show then stayed, since a starved owner left only for a voter that was not on probation.

**Fix.** [Voters of a busy shard are ranked](../the-best-host.md) by the share of their cores that they can count on. A bad second counts at once, and a good one slowly.

**Cost.** Link version 17, and five small messages a second from each follower of a busy shard.

**Test.** `BestHostStoriesTest.aHostThatIsStarvedOnAndOffRanksBelowOneThatIsWellAgain`, and the seeds there.
