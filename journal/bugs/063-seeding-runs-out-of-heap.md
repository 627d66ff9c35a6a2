# Refilling one empty disk ran the healthy owners out of heap

**Fixed.** All of a node's snapshots share one bound on the parts that it holds (`SnapshotRoom`).

**How it showed.** With 160 shards, values of 3.5 MB and heaps of 256 MB, one empty disk killed the other nodes.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Every shard read a part at once, and only then waited for credit. The receiver also kept each part until it had credit for the receipt.

**The fix.** A part is read only when there is room, which is a quarter of the bound on retained entries but at least 32 MB, and two reads at a time. One receiver gets half of it, so that a stalled one stops no other.
Parts that wait for credit get half of that, so that a busy shard's copy does not wait behind idle ones. A receiver keeps only the receipt, and ignores parts while half as much again waits for its store.

**The tests.** `SeedingStoriesTest.aNodeHoldsOnlyAFewPartsHoweverManyShardsItSends` and `SnapshotRoomTest`.

**The cost.** Shards are seeded a few at a time, the oldest transfer first. Two receivers that are up and confirm nothing can hold up a third. The room is on top of the shares in `HeapBudget`.

**What failed.** Our first bound could be less than one transfer's pipeline. In the simulator a busy shard then outran its copy for good.

**Review.** We ran the case that first showed it again, and it held. We followed each way in which a transfer can end, and each gives its room back. We then wiped the receiver twenty times in the middle of its transfers, and it was still filled
(`transfersThatAreCutShortOverAndOverLeaveNoRoomTaken`). That story fails if a stopped transfer keeps its room, and the first one fails without the bound.
