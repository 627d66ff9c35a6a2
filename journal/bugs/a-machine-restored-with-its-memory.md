# A machine that was restored with its memory trusted its old disk

**Fixed as far as the coordinator's notes reach.** The rest is a limit of [the fault model](../../docs/fault-model.md).

**The suspicion.** A mark in memory proves that a disk is current (D2). A snapshot of a virtual machine can hold both, and then an old mark vouches for an old disk.
If `a` and `b` saved a write, `a` is down, and `b` goes back to before it, then `b` and the lagging `c` are a trusted majority without it.

**What we found.** There are four cases.

| after the restore | before | now |
|---|---|---|
| The node starts anew, and the coordinator has a later note of its progress | Safe. We had guessed that the mark would win, but D9 is judged first | The same |
| The process goes on running, and the coordinator has such a note | It never looked, was granted claims, and overwrote the note with its own | It stops, and its next run is lost |
| The same, but it has yet to reach the coordinator | It voted in a takeover, and the write was lost | It has no vote (D11) |
| The coordinator has no later note | The write is lost | The same |

**The fix.** A process remembers its last confirmed note, and those that it has sent since. Any other later note of its own run can only have come from a future that it has forgotten (`RewindGuard`).
It looks after each break in its connection, and whenever the coordinator has more notes than it has receipts for. Before it stops, it raises the note to a length that no log reaches.
Without that, a node that had taken other shards' entries since the restore would pass D9 at its next start.

**The second fix (D11).** We first refused to have each voter read its note before it reports to a candidate, for its cost. A review of the known bugs pointed out that a cost is no proof, and that one machine is a minority.
It turned out to be nearly free, since a node already looked at its note after each read of records (D7). So a voter now reports as trusted only in an epoch that the coordinator itself has shown it (`RewindCheck`). Three things had to be added:

- That look was skipped until a node had a receipt, so a snapshot from before its first note passed. A note of a later *run* passed too.
- A voter that [cannot reach the coordinator](056-best-log-cannot-reach-coordinator.md) would shut its shard. The other voters now read its note for it, with two messages of link version 11.
- Five handover stories failed, in which the coordinator dies before it tells the candidate that it has won. A node now also looks *before* it writes a record, so a claim that it remembers asking for vouches for it.

Asking the other voters only after 200 ms failed `aNodeThatHasStalledClaimsSoonIfTheOtherCannot`. They are asked after 20 ms.

**Not chosen.**

- Comparing the note with the present length of the log. We built that first, and it failed the test in which the log had grown since the restore.
- Stopping on the count of notes alone. A note whose reply was lost also leaves the count ahead, so that would stop sound nodes.
- Distrusting a disk after a jump of the clock. A pause looks the same, and no clock may decide safety.

**Why the rest stays.** With no later note, `b`, `c` and the coordinator are exactly as if `b` had been paused at the snapshot and `a` had then died. After that the shard must reopen.
Nor does D11 help where there is no takeover: `b` may be the owner and go on with `c`, or go on following a deposed `c` whose successor it has forgotten. Until one of them reaches the coordinator, that looks like an outage of the coordinator, through which owners must serve.

**That holds for a takeover too, with the coordinator up.** Take a write that `a` and `b` confirm before `c` or the coordinator has heard anything that follows from it. Then `a` falls silent, and `b` goes back.
Compare a run in which `b` was only paused at that snapshot, so that the write was never confirmed. `b`, `c` and the coordinator have the same memory and disks in both, and get the same frames from then on. So they act alike.
In the second run one node is dead, and the shard must reopen. So it reopens in the first, without the write.

The only way out is never to confirm such a write: `c` or the coordinator must hear of each one first. That is a quorum of three among four, the least that survives one silent member and one that forgets unnoticed.
Every write would then wait for its slowest replica, or for the coordinator while a replica is away, and none could be confirmed while both are. A time-out on that wait brings the loss back, since a lagging `c` is this very case.
So the loss cannot be ruled out while no write waits for the coordinator. It can only be made rarer. Heartbeats could carry a node's progress, which would narrow five seconds to a tenth unless `c` is cut off from `b`. That was not built.

**Nor does it help to wait only while the coordinator is up,** or to note less than every write. A third member must hear of the write itself: whatever it heard before the snapshot, `b` remembers too. So a lease, or a record that `c` has left the set in sync, changes nothing.
Waiting for the coordinator only while a replica is away would close the case above, and leave it open whenever the owner cannot reach the coordinator. It would put every write of a shard that is a copy short behind a write of ZooKeeper's, so one dead node could slow the whole cluster to the coordinator's pace.
The two runs are told as `norForOneThatWentBackBetweenTwoNotesWhileTheCoordinatorWasThere`, which is expected to fail, and the story after it, which must pass.

The argument assumes that the process cannot learn of its restore from below. Some hypervisors change a generation id when they restore a machine. Reading that might catch the case there. We had no such machine, and did not try.

**The tests.** `RestoredMemoryStoriesTest` has the first case, and the last as an expected failure. `aResumedProcessAndAReplicaThatLagsDoNotTakeOver` has the third, with a note that the story plants; it lost the hold before D11. The simulator cannot copy a running process, so `RewindGuardTest` has the second, against a real ZooKeeper
into which it writes the forgotten note. We saw its tests of the claim and of the overwritten note fail before the fix. We restored no real virtual machine.

**The cost.** One more read after each break in the connection, and one before each batch of claims. A takeover waits until a majority has heard of the claim from the coordinator, where the candidate's word used to do.
A voter that is cut off from the coordinator delays it by about 30 ms, and by as long as the cut lasts if the other voters run 0.1.0. If the coordinator dies after a claim but before a majority has heard of it, the shard needs all its voters, or waits for the coordinator.
The model in `spec` has no restored memory. D11 only withholds votes, so it permits nothing that the model does not.
