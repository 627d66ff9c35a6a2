# No takeover ends while a majority's syncs are slow

**Fixed.**

**How it showed.** Both followers took 2.6 s a sync, and writes were still confirmed. Once the owner was killed, every write got 503 for the 70 s watched, while the epoch went from 3 to 26.

**Found by** an independent test of the core, at 965d927b.

**The cause.** A candidate gave its claim up after a fixed 2.4 s, and each new epoch needs new syncs.

**The fix.** An overdue claim is only no longer announced. It is given up once another voter doubts it, which one that is still syncing does not, or after 38 s.
A quick voter may doubt it while slow ones sync, so each epoch without an owner also doubles the time until a claim is overdue (`Candidate`).

The simulator then showed two siblings, both mended in `FailureDetector`. A node with a sync under way for over 0.6 s took no part in a takeover, and under other shards' writes it always had one.
It now takes part once a dead owner's shard has been shut for three seconds. And two slow followers deposed a sound owner in the instant between two syncs, because it had stopped announcing the shard for want of their heartbeats. They now wait a silence first.

**A paused owner** stayed open at first. Followers that never come out of a stall knew an owner to be dead only once its link had closed, since one that had stalled like them was just as silent.
A stalled node now sends its peers a sign of life every 0.6 s: the word of its probation, which 0.1.0 reads too, and which vouches for no shard (`Heartbeats`). An owner that gives none for three seconds counts as dead.
`andTheOwnerIsOnlyPaused` failed without this, and the story after it shows that an owner which is only as slow keeps its shard. During an upgrade, stalled followers may replace a stalled owner that still runs 0.1.0. This part was not staged on real processes.

**Tried first.** The doubling alone. The syncs of the claims that were given up piled up, and at 5 s a sync the takeover took 55 s.

**The cost.** A candidate that only some voters can reach is replaced later, if claims before it have failed too.

**The test** is `SlowSyncStoriesTest`.
