# A restarted node never got the writes of quiet shards, which were called whole

**Fixed.**

**How it showed.** One node of three was restarted while each of 64 shards took a few megabytes. 92 s after it was ready it had none of those writes in 50 shards.
48 of them were quiet, and were reported at full strength. The two busy ones stayed short. A pause did the same.

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** There were two mistakes, and each hid the other.

- A follower counted as close behind if it lacked under 4 MiB, for however long.
- Such a follower was left to linger, and lingering sends only from memory. What it lacked was in the archive. The first flush had read one block of that, which stayed charged to `RepairRoom`.
  Some sixteen quiet shards so took all the room for that node, and the busy ones got none.

**The fix.** A follower lingers only while its next entries are in memory. And it is close behind only if it has all that the owner had when it first heard from that run, and all that was committed three seconds ago (`Recency`).
Status, the gauges, handovers, moves and the choice of a donor all use that one test, so any other way to get stuck now shows as a short shard.

**Not chosen.** Demanding every committed entry: a busy shard would never be whole. Timing each entry: one position at a time is enough for a bound.

**The cost.** A follower that is always over 1.5 s behind may now be reported as short, and is then handed no shard.

**The tests.** Three in `CatchUpStoriesTest`: `aReplicaGetsAllThatWasArchivedThoughItsShardHasFallenQuiet`, `aReplicaThatHasRestartedIsNotInSyncWhileItLacksOneHoldFromBefore` and `aReplicaThatHasLackedOneHoldForSecondsIsNotInSync`.
