# Neither half of a split cluster fails its probes

**Open.** Nothing is lost, and no answer is wrong. It was known when [the rule for cut-off nodes](../cut-off-nodes.md#what-it-misses) was chosen.

**How it shows.** After a split into exact halves, every node passes `/health/ready`. So a balancer goes on sending it requests for shards whose majority is on the other side.

**Cause.** A node counts as cut off only if it hears fewer than half of its peers.

**What was mended.** Watchers of such shards [are sent away](007-frozen-watchers.md) after 20 s.

**Why the rest stays,** by reasoning. Each half hears just what it would if the other were dead, and then it must go on taking clients. A rule that failed one half, such as that without the lowest name, would fail the only survivors in that case.
It would gain little in a split: each half has the majority of about half of the shards, so a client's repeat at another node can succeed only while both take clients.

**Tests.** `CutOffStoriesTest.soDoesOneHalfOfAnEvenSplit` is expected to fail. `CutOffStoriesTest.aNodeThatHearsHalfOfItsPeersButNoMajorityOfOneShardSendsOnlyItsWatchersAway` pins today's behaviour.
