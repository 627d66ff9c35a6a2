# Neither half of a split cluster fails its probes

**Open.** Nothing is lost, and no answer is wrong. It was known when [the rule for cut-off nodes](../cut-off-nodes.md#what-it-misses) was chosen.

**How it shows.** After a split into exact halves, every node passes `/health/ready`. So a balancer goes on sending it requests for shards whose majority is on the other side.

**Cause.** A node counts as cut off only if it hears fewer than half of its peers.

**What was mended.** Watchers of such shards [are sent away](007-frozen-watchers.md) after 20 s.

**Test.** `CutOffStoriesTest.aNodeThatHearsHalfOfItsPeersButNoMajorityOfOneShardSendsOnlyItsWatchersAway` pins today's behaviour.
