# An owner behind a slow downlink answered nothing, and was kept

**Fixed.**

**How it showed.** One node could receive only 4 Mbit/s, while other shards wrote values of 500 kB. All requests for its own shards got 503 for the 90 s watched.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** Its followers' heartbeats waited behind long frames. It counted those frames as life when it asked whether it was in charge, but not when it asked whether a wait was its own fault. So it announced its shards, and never said that it lagged.

**The fix.** Both questions use one test of who is heard (`ProgressTracker.isHeard`).

**The cost.** An owner is now also replaced if the long frames are slow at their senders' ends. A node that has lagged itself replaces nobody, so the shard does not go round.

**The test** is `SlowLinkStoriesTest.anOwnerBehindACrowdedDownlinkIsReplaced`.
