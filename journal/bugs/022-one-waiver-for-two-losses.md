# One accepted loss excused a later, total one

**Fixed.** The waiver names where the best log ends, and only a log that reaches that point passes T3.

**How it showed.** A loss was accepted with every write on one node. That node restarted without its volume before it had filled the others. The shard opened empty, and stayed so when the volume returned.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The waiver was a flag, and under it any log passed.

**Fix.** `ShardRecord.waiver` is a log point. If no voter reaches it, `status` says again that a majority is lost. The shard reopens by itself when the volume returns, or by another `accept-loss`.

**Tests.** `AcceptedLossStoriesTest.anAcceptedLossDoesNotExcuseTheLossOfTheCopyThatWasLeft`, `TakeoverTest`, `ClusterHealthTest`, and the model's case `WITHOUT_D4_NAMING_THE_LOG`.

**Cost.** A record under a waiver has a new form, on the wire, in the log and in the coordinator. The old form is still read. If the named log ended in entries that were
not yet synced, and its node crashes at once, the loss must be accepted a second time.

**Review.** The case was run again, and held. We read `Takeover` against `ShardHealth` for a state in which no owner can pass and `accept-loss` does nothing, and found none.
A second review took the holder's volume away at ten moments of the reopening, and the hold was always there or the shard shut (`theCopyThatWasLeftMayVanishAtAnyMomentOfTheReopening`). With the fix taken out, its tests fail.
