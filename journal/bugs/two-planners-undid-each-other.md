# Beside a hot shard, half of all shards changed owners every second

**Found by** an independent test of the balancer at 2d95dd09, from reading and then on real nodes.

**How it showed.** With capacities of 2, 2 and 4 and one hot shard, 26 of 48 shards changed owners once a second. No turn of over a second could end in them.

**Cause.** `Clearing` took every cool shard from the large node. `OwnerMoves` went by weight alone, found that node underused, and gave them back.

**The same mistake elsewhere,** by reading:

- A shard with 1,000 to 1,249 writes a second was too hot for a node of one core, and cool enough to be cleared onto it.
- A rate that wavered about the limit would clear a node and fill it again.
- A shard that fled from a crowd of readers had no heat, so the balancer could hand it back.

**Fix.** `OwnerMoves` now makes every handover that the balancer proposes, under one rule: no shard is given to a node that any step would take it from, even at twice the rate.
An owner's own flight cannot be foreseen from writes. So a shard that is passed on soon after the balancer moved it goes to no smaller node for five minutes (`Rebounds`).

We considered having a busy owner decline the handover. But a large node that keeps up has next to nothing in hand, so it cannot tell that a small one would be swamped.

**Cost.** A large node with half a crowd is given no further cool shards, though it keeps those that it has. A shard with a crowd of readers may go back and forth once in five minutes.

**Tests.** `RestingBalancerStoriesTest` on whole nodes. `BalancingTest.amongNodesOfAnySizesAndShardsOfAnyHeatsItComesToRest` has 300 random clusters with wavering rates, and `aShardThatFleesFromItsReaders…` the flight.
