# Two numbers came round again

Both were found by reading. Each has a test that failed before its fix.

**A restore switched off `CrashLoop`.** A backup holds each shard's last lasting epoch, but the new cluster's epochs begin at 1. With 40 stored, an event that kills at once killed all the 20 owners that the test allows, and not four.
A stored epoch that is not below the present one is now ignored. Storing `Origin.ordinalOf` would be exact, but changes stored bytes for what is only a hint.

**A secret that was changed and changed back left a stale view.** Within one epoch, `LastWriter` gave the first build its old stamp again, so a relay's copy passed for fresh.
A new stamp is now above the stored one. The first test passed on the old code, because an unpublished write also raises the feed's revision. It takes a write that leaves the revision alone.
By reading, an object that has never been written under a feed stores no stamp, and so is not covered if the second secret also withdraws the feed.
