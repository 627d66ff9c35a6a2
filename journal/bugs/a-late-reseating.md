# A late reseating unseated a good disk, and left a shard shut

**Fixed.** The coordinator now gives a seat only to the disk of its node's latest run. Nothing was ever lost, but the shard stayed shut with two whole copies, until an operator accepted a loss.

**How it showed.** Found by the simulator, with seed 28108988 at 4965c294. Node c's disk was emptied, and the owner asked the coordinator to give c's seat to the new disk. That request was slow.
Meanwhile c got its first disk back, which still had the seat, and caught up. Then the owner's own disk was emptied, and after that its request arrived.

**Cause.** The record then named two disks that were gone. A disk without a seat says "lost" whatever it holds (D3), and only an owner can seat it, so no claimant passed T3.
The system was at fault, and not the storm: when the second disk was emptied, every seat in the record was held by a trusted disk that had caught up.

**Fix.** A request that is under way cannot be called back, but the coordinator knows better than its sender, since a run registers its disk before it answers anybody.
A reseating is written in one transaction with a check of that registration (`Reseatings`). If the node's latest run has another disk, the record is written unchanged under the next version,
so the request is settled as any lost compare-and-set is, and no copy of it can land later. The owner does not ask again for that run (`ReplicaChange`).

No rule for opening a shard has changed. To the model, a refused reseating is a step that was never taken, so the model is unchanged too.

**Tests.** `ReseatingStoriesTest` has the story that was expected to fail, and four more: a write that only the owner and the returned disk had, an owner that never hears the later run, a refused disk that returns, and a mere restart.
All pass under 61 salts. Without the coordinator's check the first four fail, and without the owner's memory the third does, each under all 20 salts that were tried.
`ReseatingsTest` shows the same of a real ZooKeeper, and two of its tests fail without the check.

**Cost.** A batch of reseatings reads one more znode for each node. A new disk that is taken out before its request lands, and is put back later, needs an owner to ask for it again. No format changes.
An owner of an earlier build makes no such check.

**What is still two losses.** A disk that has caught up counts only once the record names it, which takes one write to the coordinator (D3). If the owner's disk is lost before that, the shard waits for an operator, as it always has.
`status` does not show full strength during that time.

**What was tried and failed.** T3 could count a trusted disk that has no seat. But the run on the seated disk may live on, and acknowledge writes to a later owner that has not met its successor.
We let such a disk say "unproven" in the model, which is the mildest form of this. With `EPOCHS=3 RESEAT ROLLBACKS=1` it lost a released entry after 23 million states. Under the rule as it is, the same steps cannot be taken.

**A tester's attack, at 8d07ee8.** Twice under load the tester gave a node a new disk while one owner's bytes to the coordinator were held back, put the first disk back, let the bytes through, swapped the disks again and wiped that owner. Full strength returned each time, and none of 7,844 writes was lost. The tester did not confirm that the coordinator refused a reseating in those runs, and the tester did not lose the owner's disk before its request arrived.
