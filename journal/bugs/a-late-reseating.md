# A late reseating can unseat a good disk, and leave a shard shut

**Open. Nothing is lost, but the shard needs an operator.** It stays shut with two whole copies, until `accept-loss` goes on from the better one.

**How it showed.** Found by the simulator, with seed 28108988 at 4965c294. Node c's disk was emptied, and the owner asked the coordinator to give c's seat to the new disk. That request was slow.
Meanwhile c got its first disk back, which still had the seat, and caught up. Then the owner's own disk was emptied, and after that its request arrived.

**Cause.** The record now names two disks that are gone. A disk without a seat says "lost" whatever it holds (D3), and only an owner can seat it, so no claimant passes T3.

**The system is at fault, not the storm.** When the storm emptied the second disk, every seat in the record was held by a trusted disk that had caught up, so that loss was within the promise.
The storm is therefore unchanged, and another seed may fail in this way.

**What a fix needs.** A request that is under way cannot be called back, and the owner may die before it can undo it. So either T3 must count a trusted disk that has no seat, or a disk must not regain trust while its seat is being given away.
Both change the rules that keep writes safe, and belong in the model first. Neither has been tried.

**Test.** `OldDiskStoriesTest.aShardSurvivesItsOwnersDiskThoughALateReseatingNamesADiskThatHasGoneAgain` is expected to fail.
