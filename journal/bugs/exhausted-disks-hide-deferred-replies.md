# On exhausted disks, clients that waited for a reply got 503

**Found by** an independent test of the engine's edges at 2d95dd09, on real nodes.

**How it showed.** With 50 MB free on every disk, each client of a deferred reply got 503 after ten seconds, though its object served reads.

**Cause.** An entry node's poll for the reply counted as a write, since it may settle a reply that is overdue. So every poll was refused.

**Fix.** It counts as a read.

**Cost.** An exhausted disk may get one row for each overdue reply that a client waits for.

**Test.** `ShortOfDiskTest.aClientThatWaitsForAReplyGetsItThoughTheShardIsOutOfDisk`.
