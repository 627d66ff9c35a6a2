# A newcomer that could never be filled stopped its shard again and again

**Fixed** for the shard, which now waits rarely. **Open** for the newcomer, which is still not filled until the load falls or its disk recovers.

**How it showed.** Found by a tester of the fix of [054](054-snapshot-starts-over.md). At 10 MB/s, with a newcomer whose tables took 40 s to sync, the shard refused everything for 32 s in every 40. Nothing was lost.

**The cause.** Each snapshot got the longest wait afresh, and nothing remembered that the last such wait had been in vain.

**The fix.** Such a wait is followed by a respite of 256 s, which doubles with each further failure, up to 68 minutes (`Shipper`). Meanwhile writes do not yield to that member, and its entries are pinned only as for a first snapshot.
The same holds for a trusted voter whose pin has doubled to 32 s. A restart of the member, or a new owner, ends the respite.

**The tests.** `SeedingStoriesTest.writesThatHaveWaitedInVainDoNotWaitForTheNextInstallToo` and `writesYieldToItAgainAfterARespite`.
`andThatSpareIsFilledThoughEachOfItsInstallsOutlastsTheWait` shows what is open, and is expected to fail.

**The cost.** After one install of over 32 s, a busy shard can stay a copy short for four minutes longer.

**What we chose not to do.** A longer wait would fill the newcomer, but would let one bad disk stop a sound majority for as long as it liked.
