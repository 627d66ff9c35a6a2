# Timers, messages and repairs filled a short disk

**Fixed** for the disks that a shard's majority needs. Found by a review of [the reserve](tidying-filled-the-disk.md).

**How it showed.** Three nodes had 600 MB each, and four objects' timers stored 20 MB a second. Clients' writes were refused, but the timers went on until nodes stopped.

**The cause.** Only clients' writes heeded a short disk, since a timer may be what deletes.

**The fix.** A short disk is *exhausted* once its store has grown by 64 MB since it got short, or under 64 MB are free (`Headroom`). A shard with no majority without such disks runs only reads.
Its timers and answers wait as they do for a full log, and messages stay with their senders. Repair gives a short node no seat, and calls off a move to one.
In the same case, run once, every node stayed up with 316 MB free, and the timers went on by themselves when the disks were enlarged.

**Not chosen.** A second threshold of free bytes alone. A high one would stop the timers that delete whenever another program takes some room, and a low one leaves no room for a compaction.
With 24 clients that wrote until they were refused, no disk was exhausted, in one run.

**The cost.** In an exhausted shard, timers are late until an operator makes room, even those that delete, and so are the reads of their objects. Link version 11 has one more frame.

**What is left.** A restart allows another 64 MB. A disk that no majority needs [still fills](one-small-disk-filled-up.md). The balancer was [mended later](a-short-node-was-given-copies.md).

**The tests** are `ShortOfDiskTest.butOnlyReadsDoOnceItIsOutOfDiskAndThenNothingIsLost`, `RollbackTest.aTimerSavesNoMoreCopiesOnceItsShardIsOutOfDisk`, `AilingDiskStoriesTest` and the last of `HeadroomTest`.
