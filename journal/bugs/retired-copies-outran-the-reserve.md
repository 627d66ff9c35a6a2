# One request's retired copies outran the disk's reserve, and stopped the nodes

**Fixed for requests.** For timers, messages and answers it is [open](a-large-value-with-a-retired-component.md).

**How it showed.** Three requests each removed 45 values of 3 MB that held a retired component. They went on writing some 300 MB after the disks were short, until the nodes stopped. No saved write was seen to be lost.

**Found by** a tester of [the fix that caused it](a-large-value-with-a-retired-component.md), on real processes at 8d07ee8.

**Cause.** A request was told once, on arrival, whether its shard was short. That fix runs the same request again after each entry of copies, so it could write without bound.

**Fix.** The request asks each time that it runs. So it gets 429 after at most one more entry, and goes on from there when it is repeated.

**Test.** `RollbackTest.aRequestSavesNoMoreCopiesOnceItsShardIsShortOfDisk` was seen to fail without the fix. In the tester's case the tables now grow by 71 MB, and no node stops.

**Cost.** No such request succeeds until the disks have room again.
