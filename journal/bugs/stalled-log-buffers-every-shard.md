# A follower whose log had stalled buffered entries for every shard

**Fixed.** A follower takes no more entries while a sync has lasted over a heartbeat and the unsynced log is as large as the node's bound on unfolded entries.

**How it showed.** It was found by reading, and shown in a unit test only. The bound on unfolded entries lets any shard that holds little take one more batch, and does not count undecided ones.
With many shards and large values that is more than the heap, and each entry is held twice until it is synced.

**The test.** `CopiesTest.whatFollowersHoldForAStuckLogIsBoundedForTheWholeNode`.

**The cost.** The owner offers the refused entries again after 200 ms.

**Review.** The test fails without the bound.
