# A machine that was restored with its memory trusted its old disk

**Fixed as far as the coordinator's notes reach.** The rest is a limit of [the fault model](../../docs/fault-model.md).

**The suspicion.** A mark in memory proves that a disk is current (D2). A snapshot of a virtual machine can hold both, and then an old mark vouches for an old disk.
If `a` and `b` saved a write, `a` is down, and `b` goes back to before it, then `b` and the lagging `c` are a trusted majority without it.

**What we found.** There are three cases.

| after the restore | before | now |
|---|---|---|
| The node starts anew, and the coordinator has a later note of its progress | Safe. We had guessed that the mark would win, but D9 is judged first | The same |
| The process goes on running, and the coordinator has such a note | It never looked, was granted claims, and overwrote the note with its own | It stops, and its next run is lost |
| The coordinator has no later note, or the running process has yet to reach it | The write is lost | The same |

**The fix.** A process remembers its last confirmed note, and those that it has sent since. Any other later note of its own run can only have come from a future that it has forgotten (`RewindGuard`).
It looks after each break in its connection, and whenever the coordinator has more notes than it has receipts for. Before it stops, it raises the note to a length that no log reaches.
Without that, a node that had taken other shards' entries since the restore would pass D9 at its next start.

**Not chosen.**

- Comparing the note with the present length of the log. We built that first, and it failed the test in which the log had grown since the restore.
- Stopping on the count of notes alone. A note whose reply was lost also leaves the count ahead, so that would stop sound nodes.
- Having each voter read its note before it reports to a claimant. That closes the time before the process reconnects, but adds a round trip to every takeover, and shuts a shard whose voter
  [cannot reach the coordinator](056-best-log-cannot-reach-coordinator.md). The last five seconds would stay open all the same.
- Distrusting a disk after a jump of the clock. A pause looks the same, and no clock may decide safety.

**Why the rest stays.** With no later note, `b`, `c` and the coordinator are exactly as if `b` had been paused at the snapshot and `a` had then died. After that the shard must reopen.

**The tests.** `RestoredMemoryStoriesTest` has the first case, and the third as an expected failure. The simulator cannot copy a running process, so `RewindGuardTest` has the second, against a real ZooKeeper
into which it writes the forgotten note. We saw its tests of the claim and of the overwritten note fail before the fix. We restored no real virtual machine.

**The cost.** One more read after each break in the connection. A sound node's notes and claims otherwise read nothing more.
