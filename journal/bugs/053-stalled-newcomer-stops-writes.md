# One stalled newcomer stopped all writes on the healthy majority

**Fixed.** A snapshot pins entries only while its receipts come.

**How it showed.** A node's empty disk stalled while it was being seeded. The two healthy nodes refused most writes until it was killed.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Pinned entries took the room for writes. With no writes the receiver fell no further behind, so it counted as keeping up for ever.

**The fix.** The pin lapses a second after the last receipt (`SnapshotSender.isKeepingUp`), or [later for a snapshot that has started over](054-snapshot-starts-over.md).

**The test.** `SeedingStoriesTest.writesGoOnWhileANewcomerConfirmsNothing`.

**The cost.** A receiver that stalls for over a second while the owner's memory is full has to start again.

**Review.** We ran the case that first showed it again, and it held. We then stalled the disks of two newcomers of five, as their snapshots began, were staged and were installed, and writes went on
(`writesGoOnWhileTheDisksOfTwoNewcomersOfFiveStall`). Without the fix, the first story and two of those three fail.
