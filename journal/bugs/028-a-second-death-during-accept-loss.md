# A second death during `accept-loss` left the shard shut for good

**Fixed.** The loss can be accepted again.

**How it showed.** Two of three nodes were lost, one was added, and the loss was accepted. The new node died before it had its copy. `status` said to wait, and `accept-loss` did nothing.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** `ShardHealth` never called a majority lost under a waiver, though with most seats barred no barrier can become durable.

**Fix.** Under a waiver, a majority is lost if the seats that are not barred are none.

**Test.** `ClusterHealthTest.aLossCanBeAcceptedAgainIfANewVoterDiesBeforeItHasItsCopy`.

**Cost.** None.

**Review.** The case was run again, and held. We read the diagnosis for the death of the holder of the best log, and of a node that is only silent, and found nothing.
A second review wiped the new voter's disk at seven moments of the reopening, and the shard reopened each time with its hold (`aNewVoterMayLoseItsDiskAtAnyMomentOfTheReopening`). With the fix taken out, its test fails.
