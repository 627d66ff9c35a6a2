# A newcomer that could never be filled stopped its shard again and again

[Catching up from disk](../catching-up-from-disk.md) has since replaced the rations and waits, and mended what was left open here.

**Fixed.** The shard waits rarely, and a newcomer whose installs take up to 512 s is filled in the end. A slower one is not filled until the load falls or its disk recovers.

**How it showed.** Found by a tester of the fix of [054](054-snapshot-starts-over.md). At 10 MB/s, with a newcomer whose tables took 40 s to sync, the shard refused everything for 32 s in every 40. Nothing was lost.

**The cause.** Each snapshot got the longest wait afresh, and nothing remembered that the last such wait had been in vain.

**The fix.** Such a wait is followed by a respite that is six times as long (`Patience`). Meanwhile writes do not yield to that member, and its entries are pinned only as for a first snapshot.
The same holds for a trusted voter whose pin has doubled to 32 s. A restart of the member, or a new owner, ends the respite.

At first that left the newcomer unfilled, since a longer wait would have stopped a sound majority for longer. Now each wait that was in vain doubles the next, up to 512 s, and the shard is not stopped for it but put on a **ration** (`Pacer`).
The ration is half of what the node may retain, divided among the shards that wait, and spread evenly over the whole wait. So memory lasts for as long as the wait does. In the first wait the ration begins once it has paid for the window that the shard could write at once.
A snapshot that is under way when a respite ends is yielded to from then on.

**The tests.** `SeedingStoriesTest.writesThatHaveWaitedInVainDoNotWaitForTheNextInstallToo` and `writesYieldToItAgainAfterARespite` check the respite.
`andThatSpareIsFilledThoughEachOfItsInstallsOutlastsTheWait` failed before the longer waits, and `writesGoOnSlowlyThroughEachWaitForAnInstallHoweverLong` fails without the ration.
`aSpareIsFilledThoughEachOfItsInstallsOutlastsTheLongestWait` shows what is left, and is expected to fail.

We ran the tester's case again, once, on real processes. The newcomer was filled after 445 s, in its second wait. Every read was answered, and the longest gap in writes was 6.5 s, though over nine in ten were refused during the two waits.

**The cost.** After one install of over 32 s, a busy shard can stay a copy short for three minutes longer. A disk whose installs take minutes slows its busy shards for minutes, for a seventh of the time, until it is filled.
`andAsSoonIfItsInstallTakes48SecondsMore` shows that delay, and is expected to fail.
The respite was eight times the wait while writes stopped altogether. With eight, the story's spare was filled after 64 s, where the story allows 60.

**What we chose not to do.** The waits do not double for ever, since the ration would dwindle to nothing. Keeping the entries on the owner's disk would spare the writes, but the loop would have to wait for that disk.

**A tester's attack, at 2324d62.** The tester read Patience, Pacer and Shipper, and its one real run with a wiped node whose tables took 40 s to sync began no snapshot in 65 s, so the tester has not tested this fix on the real system. By reading only, the respite after a vain wait is six times the nominal wait and not six times the time that was paced, so a long paced copy that ends in vain can slow the shard for more than the seventh of the time that is claimed.
