# A shard was still moving a minute after a slow start

**Narrowed:** a node now [gets its share back over twice as fast](#four-at-a-time). The failure stands in the record. It can come again on a machine so overloaded that a node needs most of the minute to start.

**How it showed.** `./holdfast check --tls --seed 270105002` failed `SERVICE` on an overloaded machine. A killed node needed 39 s to start, and one shard was still moving at 60 s.
At b603f79 a node had needed 28 s, and the last move ended at 63 s.

**The cause.** The check's minute begins when the node's process is started, and three things must fit into it.

1. The node starts. The check's repair grace is 8 s, so meanwhile all of its 48 replicas are replaced.
2. The balancer waits for a third of the grace, which is 2.7 s. The cluster is then at full strength, and the check goes on if all its probes succeed in that time.
3. Otherwise it must wait until the balancer has given the node its share again, because `/cluster` counts a moving shard as short. A node is sent four replicas at a time, so that its live traffic does not suffer.

**What we measured.** We ran the start of that seed twice more, at load averages of 70 to 160 on 32 cores. The first run passed, and waited 26 s at most. In the second we held one node up for 20 s as it started, and the wait was 27 s.
That run was stopped before its verdict.
Repair replaced a node's replicas in 3 to 7 s. The balancer moved about four a second, and at its slowest fewer than two, so 48 take it 12 to 30 s. After a start of 39 s, that ends at 54 to 72 s.
We saw no move that was stuck. The logs of the run that failed were not at hand, so this explains it by arithmetic, and not by a trace.

Those rates are no floor. In a later run (seed 270106202), at a load average above 150, three waits took 56 to 65 s. In the first of them the balancer made only twelve moves in 18 s,
while nodes kept doubting each other. So on such a machine the minute is not kept.

The long check met it again at 50b9371, [after 28 million operations](../../faults/outside/verdicts.md#at-50b9371e). In the case that we traced, the node needed 16 s to start, and was then given back about one replica a second.
Before that fault the balancer had also passed two shards back and forth between two nodes for about a second. We did not find out why.
A node with TLS now uses about 11.8 s of processor time to start, where it used 9.8 s at fbaa771 (three nodes of each, started once), so the fixes have made a start that outlasts the grace somewhat likelier.

**The test.** `LateReturnStoryTest` has the same cluster and the same 39 s in the simulator. Every shard has three trusted voters all through the return, no replica moves twice, and all is at rest within ten seconds.
It passed from the start.

`faults/outside/open/a-minute-is-not-enough.py` shows the broken promise on real processes, and is only reported. It restarts one of three nodes while they all share a core with 24 busy loops.
The cluster was still short after 60 s, and whole after 9 s without the loops, in one run each. With three nodes no shard moves, so it shows the slow return and not the balancer's part.

**What we did not do.** `/cluster` could count a shard as whole while a fourth replica is being filled. But the contract allows 0 only when all replicas have caught up, and the check would then
pass by seeing less. More replicas at a time would only share the same repair credit.

**A shard that seems short after a drain has this cause too.** That case kills a second node during the drain, with a grace of 10 s. At 01fc2879, with six nodes and their load on three cores, it failed that check and no other.
In a traced run the killed node needed 40 s to start, 22 of them before its first line, and was replaced. `drain` returned at full strength. Five seconds later the balancer began to give that node its share back, which took ten.
Local clusters on few cores now start without the second compiler. With that the case passed once, at d639d108, but restarts still outlasted the grace, so it can fail again.
In `a-minute-is-not-enough.py`, with that cheaper start, after 61 s the cluster was still short of full strength. Letting a starting node keep its copies was not tried.

## Four at a time

**How it showed.** [A quarter of the long check](../the-long-runs-at-c623e1b5.md#a-quarter-of-the-long-check) failed with four of 80 shards being copied, a minute after an emptied disk. So had the long check at 50b9371.
Four is what the balancer sent to one node at once. The logs of that run were not kept, but a staging has the same picture: no copy is slow, and those are the latest four of 48.

    ./holdfast check --tls --rate 3000 --faults 9 --operations 1000 --seed 120462458 --applications larkfield --episodes MID_REPLICA_CHANGE     # on four cores

**Cause.** A snapshot took about 0.3 s, and its move about 1.7. The rest was waiting: for the coordinator's three writes, the newcomer's read and receipt, often a handover, and the balancer's next round.
So we were wrong above to say that more at a time would only share the same credit. That holds for large shards alone.

**Fix.** The nodes that lack their share may have 16 copies arriving between them, and each still at least four (`ReplicaMoves`). A fleet that grows by many nodes moves as it did.

| one run each, on a machine with a load of 60 to 90 | before | now |
|---|---|---|
| all 48 replicas given back in | 21 s | 8, 9 and 7 s |
| the longest wait for full strength | 39.9 s | 34.4 s |
| of that, the node's start | 16 s | 19 s |

Before, the check went on in the middle of the other two returns, at a moment when no shard was moving. Its waits were then 26 and 20 s, and are now 27 and 24.

**Cost.** Large shards share the same repair rate, so each of 16 takes longer than one of four did, and its entries are kept for longer. That was not measured.

**Test.** `BalancingTest.theFewerNodesLackTheirShareTheMoreIsEachSentAtOnce`.

**What is left.** The start itself, and a share whose bytes need most of a minute at the repair rate. `/cluster` still counts a moving shard as short.
