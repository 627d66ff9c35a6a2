# After a zone's outage, shards kept two copies in one zone

**Fixed.** The balancer first proposes the moves that widen a shard's spread over zones.

**How it showed.** A zone was down for longer than the repair's grace, and came back. Up to 8 of 24 shards kept two copies in one zone, with the balancer at rest.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Repair must double up while a zone is away, and the balancer moved replicas only for load.

**Fix.** `ReplicaMoves` moves a follower's copy out of a zone that has two, to the emptiest node of a zone that has fewer. Hot shards are moved too. No other move narrows a spread, so the moves end.

**Test.** `BalancingTest.shardsThatDoubledUpWhileAZoneWasAwaySpreadOutAgain`.

**Cost.** One more copy of each such shard, within the usual bound on copies that arrive at a node.

**Review.** The case was run again, and held. But `status` still exited with 0 for as long as the balancer held back, as it does for a node on probation or after a rebuild.
It now calls such a shard `crowded_in_a_zone`, and exits with 3, if a node that is up could take one of the copies (`ClusterHealthTest.aShardIsNotWholeWhileItHasTwoCopiesInAZoneAndNoneInAnother`).
A second review found that a spare which is down or draining raises no false alarm, and saw both tests fail without their fixes.
