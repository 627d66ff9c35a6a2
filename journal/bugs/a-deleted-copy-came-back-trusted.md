# A deleted copy came back after a kill, with its successor's trust

**Fixed.** A node starts a shard's next copy only once the deletion of the last one has reached the disk (C3).

**How it showed.** A review found it by reading the replay, and a story confirmed it. After the accepted loss of all of a shard's copies, a node returned with writes that had been given up.
It deleted its copy, was refilled by entries alone, became trusted, and acknowledged a hold. It was then killed together with the owner. The next owner answered that the seat was free.

**The cause.** The deletion was in the log, but the store had not yet flushed it. A restart laid the new copy's records over the old copy's store. It took the new verdict, "trusted",
and skipped the new entries, since they did not continue that store. A snapshot hid the bug, because its install flushes the store.

**The fix.** `Store.drop` calls back when it has reached the disk, and `Replicator` waits for that. So the records after a deletion always lie over the store that they belong to.

**The test.** `AcceptedLossStoriesTest.aKillDoesNotBringBackTheWritesThatWereGivenUpInPlaceOfLaterOnes`, with a new log that is shorter than the old one, and with one that is longer.

**The cost.** Deleting a copy flushes the store, as installing one does. Deletions that come together share a flush.

**Review.** The story fails with the flush and the wait taken out, but the flush alone hides the bug from it. So `LogStoriesTest.aNodeThatIsWantedBackWhileItsDeletionHangsJoinsOnceThatEnds`
now tests the wait: it gives a shard back to a node whose flush hangs, with and without a power cut, and then makes that node's copy decide a takeover. Nothing broke.
