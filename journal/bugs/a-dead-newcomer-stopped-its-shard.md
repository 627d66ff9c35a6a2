# A newcomer that died during its install stopped its shard

**Fixed.** The shard goes on as soon as the newcomer's link closes. The fix of [054](054-snapshot-starts-over.md) had caused this.

**How it showed.** Found by a tester of the fix. A newcomer that writes were yielding to was killed during its install. The two healthy nodes answered 429 for 30 s, and a timer fired 31 s late. Nothing was lost.

**The cause.** A node whose disk stalls stops its heartbeats, so `Shipper` did not ask for them during such an install. That also excused a dead node, which could never earn the shard more room to write.

**The fix.** The newcomer's link must still be open (`Liveness.isLinked`). A stalled disk does not close it. A kill closes it at once, and a power cut, a pause or a partition after two seconds of silence.

**The test.** `SeedingStoriesTest.neitherWritesNorTimersWaitForOneThatIsKilledDuringItsInstall`.

**The cost.** If a live newcomer's link breaks during its install, its snapshot may start over.

**A tester's attack on the latest fix.** With the newcomer killed during its third snapshot, the longest gap in writes was 0.2 s. With it paused instead, the gap was 2.2 s and a timer was 2.9 s late; one run each.
