# A node that was killed while it started lost its vote

**Fixed.** The coordinator notes the mark under which each run began, so a mark outlives runs that never answered a peer (D2).

**How it showed.** Found by a tester of the core promises, on real processes. A follower was killed just after it had registered, and then the owner died. Two nodes ran on intact disks, and the shard stayed shut until an operator acted. Nothing was lost.

**The cause.** A mark proved a disk only if it was of the run that the coordinator had counted last. A run is counted at once, but moves the mark only after its first checkpoint.

**The fix.** A starting node says which run's mark it has found, and the coordinator notes that in the step that counts the run (`StartNote`). A run moves that very file before it answers anybody.
So if the next run finds the mark unmoved, the disk has acknowledged nothing since. One run that begins without the mark ends the chain.

A run may also die between its first checkpoint and its first mark. No mark then says how long its log was. So that checkpoint now writes each shard's verdict after the shard's entries, and a log that has lost its end vouches for nothing (`CarryOver`).

**The tests.** `OldDiskStoriesTest.aNodeKeepsItsVoteWheneverItIsKilledWhileItStarts`, `JoiningTest.aMarkProvesADiskUntilSomeRunBeginsWithoutIt`, and `CopiesTest.andWritesAShardsVerdictOnlyAfterThem`.

**The cost.** One more znode for each node, `start-NAME`, and two more reads and a barrier at each start. A coordinator that lacks the znode needs no conversion.

**The model.** [`mark.pml`](../../spec/README.md#the-mark) checks this rule, and breaks without it.

**What we did not do.** To write the coming run into the mark before registering is unsafe: the node may die there, and a copy of its disk on another machine then gets that number.
To write it just after registering would only make the window shorter.

**Review.** A tester found that this fix [could lose confirmed writes](a-woken-run-put-its-mark-back.md), which is mended.
