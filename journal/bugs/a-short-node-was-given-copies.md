# A node that joined with a short disk was given copies

**Fixed.** Found by an independent test of the operator's tools.

**How it showed.** Two nodes with under 256 MB free joined three roomy ones, and the balancer moved shards to them, though the runbook says that a short node is given no new copy.

**The cause.** A node tells of its disk once a second, and only to the voters of its shards. A new node has none, and a small shard moves in less than a second.

**The fix.** The node that is short decides. It does not answer an owner's probe while it is only a learner, so the move waits until the owner has heard of the disk and calls it off.
It is also on probation, so the balancer proposes nothing for it.

**The cost.** The balancer gives a short node no ownership either, so if all nodes are short it evens nothing out.

**The tests** are `AilingDiskStoriesTest.aSpareThatIsShortTakesNoSeatFromAnOwnerThatHasYetToHearOfThat` and `theBalancerOffersNothingToANodeThatIsShort`, which fail without the fix. The tester's case passed on real nodes.
