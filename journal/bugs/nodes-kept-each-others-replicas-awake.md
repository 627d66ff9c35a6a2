# Nodes with very many shards kept each other's replicas awake

**Found by** a developer, who profiled a new disk with 65,536 shards on real nodes.

**How it showed.** Healing grew faster than the number of shards, and took over four minutes on four cores. Shards changed owners for nothing, and `/cluster` counted whole ones as short.

**Cause.** Ticks, the watch for resting replicas and censuses each visited all replicas at once. That made heartbeats late, which gave the peers as much to do.

**Fix.** [The loop visits only so many at once](../healing-many-shards.md#what-was-not-linear). That entry has the figures and the cost.

**Tests.** `ThrongStoriesTest` and `CensusTest.andDoesOtherWorkWhileItMakesItsReport`.
