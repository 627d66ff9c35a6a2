# A node that was given a shard while it started could take its own disk for an old copy

**Fixed.** No release had it: it came with [the receipt before each new copy](a-second-history-got-true-copies-deleted.md).

**Found by** reading that fix, and then shown in the simulator.

**How it showed.** A starting node was given another shard, and lost power before its first checkpoint. Its next run called every copy lost, though the disk was sound. On a majority, that would have shut their shards.

**The cause.** The receipt is for a note of the run's progress. A disk that has no checkpoint of a run with such a note counts as old (D9).

**The fix.** A node acts on no record that gives it a shard or takes one away until it is ready (`Replicator.onRecord`).

**The cost.** A new copy waits for the node's first checkpoint, before which it answered no peer anyway.

**The test** is `OldDiskStoriesTest.norIsOneThatWasGivenAnotherShardBeforeItsFirstCheckpoint`, which failed without the fix.
