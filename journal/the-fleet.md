# From 12 nodes to 1,000: what broke at each step

The figures are in [performance.md](../docs/performance.md#the-fleet). No step showed a wrong answer. All that follows is about
being slow or unavailable. We climbed twice: the first four sections tell of the first time, and [the last](#the-second-climb) of what
was changed, and what broke then.

## The simulator, with 1,000 nodes

Only the simulator broke. Its coordinator told every node of every change, which is 16 million events for a start; it can now
publish in batches, as the real one does. A blocked turn lets the world run on top of it, and a thousand of those overflowed the
stack; at most 32 now do. Seeds are too small to meet either change.

Takeovers cost exactly one write for each shard, with no race lost. After a zone's repair the best-connected node had 44 links,
against 17 at the start: owners choose newcomers all at once, from the same map, and do not see each other's choices.

The drill takes 14 minutes for 70 simulated seconds. The few stack samples that we took were all in ticks, which visit each
of a node's 48 replicas 100 times a second, whether or not it has anything to do. That is also our first suspect for the 4% of a
core that a real idle node uses. It was [the smaller part](idle-and-nearly-idle.md).

## 30 machines

Nothing broke. We had expected a fleet to batch as a hot show does, but a sync carries one to four writes, so a write costs
0.4 to 0.8 ms of CPU, and the cost goes with the number of packets.

## 300 machines

**An owner that only its voters can reach stays the owner.** The first load failed. A few machines kept the links that they
had, to their 16 neighbours, but could open few new ones. Their followers heard them well, so nobody claimed, and requests that
came in through other nodes went unanswered for 30 s. `status` said that those shards had no owner, because the node that it asked
could not reach the owner either. Killing two of those nodes and draining five mended it within a minute. The mend that we would
try first: a forwarder that cannot reach an owner sends through a voter that can. Letting forwarders depose an owner would hand that
power to any one node with a bad link. [That mend has since been built](detours.md).

**Forwarding is a full mesh.** Copysets bound the links for replication, but any node forwards to any other. We expected that
to make a write dearer at 300 than at 30, and in the node's own process it hardly does. It does expose each node to the worst
link of all the others. Clients that know the map would need no such links.

**Zipf's law makes a hot show of its own.** With exponent 1, the first of 2 million shows gets 13,000 holds a second, where the
first of 200,000 got 1,600. The answers fell behind the load from about 100,000 holds a second on. The benchmark keeps a declared
hot show apart from the others, but not this one, so its retries took the connections of all. We therefore do not know how the other
shows would have fared. Shards are placed with no regard to a host's size, so there is no way yet to give such a show a larger one.

## 1,000 nodes

**A small coordinator did not get through the start.** On three two-core machines, every node said that it was ready within
about 20 s, but after 75 s, 5,076 of 16,000 shards had no owner, and about 40 a second were getting one. The members' CPUs were
full, half of it with the network's tunnel. One member had dropped out of the quorum, and nodes kept losing their connections.
We stopped it there, and on eight cores the same start took 21 s.

We did not find out what fed the load. Three things in our design answer a slow coordinator with more work: a claim that waits
400 ms is sent again on a second session; followers claim too, once their deference is over; and after every 256 changes the
publisher writes the whole map anew, which all nodes read. The simulator could show none of this, as its coordinator never queues.
A coordinator with a limited rate is the next thing to give it.

**Repair after a zone is a stampede.** Losing 333 nodes held requests up for 1.4 s. Thirty seconds later every owner's grace period
ended in the same instant, and the p99 was near a second for the next 20. The shards were almost empty, so the throttle on bytes
held nothing back. The simulator counts 65,000 operations on the coordinator for that repair. Spreading the grace periods is the
obvious thing to try. So is not repairing at all while a whole zone is away, since each shard ends with two copies in one zone.

## The second climb

In between we [unburdened the coordinator](coordinator.md#a-slow-coordinator-must-not-be-given-more-work), gave nodes
[sizes](balancing.md#nodes-of-different-sizes), cut [what idle and nearly idle nodes cost](idle-and-nearly-idle.md), and spread repairs to 300
a second for the whole cluster. We kept repairing while a zone is away, as two copies for hours seemed the greater risk. The benchmark learned to go
straight to owners, and to keep one show from taking all its connections.

**What held.** 1,000 nodes start on the small coordinator. Zipf's exponent 1 is answered at the full rate.

**A heap that starts small was a mistake.** It met the goal for idle memory, and on 30 machines the p99 was 70 to 101 ms. The same run with a touched heap
had 39. A small host now touches its heap too, and gives it back when idle. A node that has been idle will pay for that when load returns.

**The on-sale collapsed, and that is not mended.** We had expected its owner to shed what it could not do, as it does in a small cluster. But the queue
that filled was the machine's network, in front of the node, where nothing of ours can choose. Three things in the design made it worse:

- An owner pushes to each relay itself. That is 62 packets a tick in the on-sale that we had measured, and about 280 here. Relays should pass pushes on, in a tree.
- Heartbeats wait in that same queue, so a swamped owner is replaced. The next one is swamped too, and each change makes every relay probe and every buyer repeat.
- Heat is counted in writes, by the owner. A shard that gets nothing done is not hot, so it never left its small hosts. It should be counted in what is asked,
  and an operator should be able to place an announced show beforehand.

Going straight to the owner is part of it too: a forwarder batches, and 83 load machines with up to 512 connections each do not. We did not get to separate these causes.

**Spreading the repair did not make it painless.** The simulator's coordinator had no queue to speak of, and the real run was as rough as before, and
took several times as long. So the stampede was not the cause, or not the only one. Those nodes were two minutes old, with three or four compilers to two cores; every node also reads and applies
every change, and an owner reads the whole map to choose a newcomer. None of that was profiled.

**Many nodes on one machine** are limited by their compilers, long before memory: a hundred on eight cores made each other late.

**The machines.** In the run at full rate, some 20 of 300 lost their links to many others, and a few more did in each later run. We cannot tell their share of those waits from that of the hot shards moving.
Two of our own slips, a launcher that tried to rebuild itself and a wait with no end, cost the time in which that run would have been repeated and audited.
