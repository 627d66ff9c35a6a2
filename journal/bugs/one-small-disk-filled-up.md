# A disk that ran out before its peers' was filled until its node stopped

**Fixed,** at the second attempt. Found by a review of [the fix for timers](timers-filled-a-short-disk.md).

**The cause.** An owner heeded exhausted disks only if they were most of its shard's. It went on sending entries and snapshots to one that it could do without.

**What was tried.** At 22abb1f2 a shard wrote nothing to such a disk. A follower was sent neither entries nor a snapshot until another voter failed, an owner handed over, and repair replaced the copy if there was a spare.
On real nodes, with 800 MB of data and one disk of 600 MB, that node stayed up with 322 MB free, or 215 MB during a snapshot. It caught up once the disk was enlarged.

**Why it was undone.** An independent test of that fix stored 500 MB beside one disk of 1,000 MB, and then deleted it all. A disk counts as exhausted once its store has grown by 64 MB since it got short, which happened with 568 MB free.
So that copy never heard of the deletions, and every shard stayed at two copies for good. Without the fix it keeps three. A copy that is lost on a half-empty disk is worse than a node that stops on a full one.

**The fix** is that attempt with a way back, and a last line of defence: [F1 and F2](../../docs/protocol.md#disks-that-fill-up).

- A spared voter is offered a snapshot after a grace period, and then after twice as long, up to 8 minutes. It takes one of under half the size of its copy, and tidies ten seconds later.
- A voter that lacks nothing is not spared, so idle shards keep their three copies.
- A snapshot that is under way goes on, since the disk may be exhausted only until that has replaced the old copy. Its receiver decides.
- Whatever its peers believe, a node takes no entry or part that would leave under 32 MB. What comes in is counted off at once, so a late look at the disk does no harm.
- An owner whose own disk is exhausted holds its writes until it has handed over.

| rejected, by reasoning | why |
|---|---|
| Spare a disk only when little is really free. | It then has no room for a compaction, so no deletion could free it. |
| Let it drop its copies, and start afresh. | They are its votes. One more fault would need an operator to accept a loss that never happened. |
| Let it take any snapshot that fits. | Copies of unchanged shards would take the room of the compaction that has to remove the old ones. |

**What failed.** A receiver that lacked room first just fell silent, and an owner that had heard of its disk gave up after 6 s. Seeds found owners that had not heard, and waited ten minutes. The receiver now says so, in link version 18.
We also had a full owner report that its log had no room at all. That refused reads too.

**On real nodes,** with 1,200 MB of data and one disk of 1,000 MB, once each (`a-small-disk-stops-its-node.py`):

| | c623e1b5 | now |
|---|---|---|
| after the writes | the node stopped | it stayed up, with 536 MB free |
| all is then deleted | | three copies after 22 s |
| another node dies first | | it stayed up with 94 MB free, and restarted. Three copies 58 s after the deletions |

**The cost.** A disk holds a copy only while it has room to compact it. So one of 1,000 MB holds about 400 MB, and a large one all but 2.2 GB. Before, it held more for as long as it was lucky.
Each offer in vain sends up to half of a shard, at the repair rate. While the coordinator is away, an exhausted owner refuses writes though its followers have room.

[Its first version had four bugs](full-disks-shut-a-shards-reads.md).

**What is left.** A node still stops if another program takes the last byte of its disk (D5). `another-program-stops-a-node.py` shows it.
A spared voter stays behind until its shard is under half the size of its copy, though the rest might fit. Only a spare node, a larger disk or an emptied one ends that. `a-spared-disk-misses-most-deletions.py` shows it.

**The tests.** `AilingDiskStoriesTest`, from `aFollowerThatIsOutOfDiskIsSentNothingUntilItHasRoom` on. That and the next had been expected to fail. `ShortageSimulationTest` puts shortages into the usual storm, and checks that no part is staged on a full disk and no entry streamed to a spared one.
`HeadroomTest` has the store's side. The model is unchanged, since it lets any message be lost.
