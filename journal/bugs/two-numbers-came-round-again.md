# Two numbers came round again

Both were found by reading. Each has a test that failed before its fix.

**A restore switched off `CrashLoop`.** A backup holds each shard's last lasting epoch, but the new cluster's epochs begin at 1. With 40 stored, an event that kills at once killed all the 20 owners that the test allows, and not four.
A stored epoch that is not below the present one is now ignored. Storing `Origin.ordinalOf` would be exact, but changes stored bytes for what is only a hint.

**A secret that was changed and changed back left a stale view.** Within one epoch, `LastWriter` gave the first build its old stamp again, so a relay's copy passed for fresh.
A new stamp is now above the stored one. The first test passed on the old code, because an unpublished write also raises the feed's revision. It takes a write that leaves the revision alone.
That left two cases, in which the second secret withdraws the feed and so stores no new stamp: an object that has none, and one that it had stamped last. Both showed in `StaleCopiesTest.andSoItDoesIfTheWatchedBuildHasNeverWritten`.
From format 12 a stamp counts the changes of build within an epoch too (`Tenures`), so it needs no write to be new. Having the other build store one would have put two cells into every object that a deploy touches.
It costs three more bytes in a push, and one whole view for an object that its build has yet to write.
