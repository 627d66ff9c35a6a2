# After a zone's outage, shards kept two copies in one zone

**Fixed.** The balancer first proposes the moves that widen a shard's spread over zones.

**How it showed.** A zone was down for longer than the repair's grace, and came back. Up to 8 of 24 shards kept two copies in one zone, with the balancer at rest.

**Cause.** Repair must double up while a zone is away, and the balancer moved replicas only for load.

**Fix.** `ReplicaMoves` moves a follower's copy out of a zone that has two, to the emptiest node of a zone that has fewer. Hot shards are moved too. No other move narrows a spread, so the moves end.

**Test.** `BalancingTest.shardsThatDoubledUpWhileAZoneWasAwaySpreadOutAgain`.

**Cost.** One more copy of each such shard, within the usual bound on copies that arrive at a node.
