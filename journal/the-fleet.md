# From 12 nodes to 1,000: what broke at each step

The figures are in [performance.md](the-first-engines-figures.md#the-fleet). No step showed a wrong answer. All that follows is about
being slow or unavailable. We climbed three times: the first four sections tell of the first, and the last two of what
was changed for [the second](#the-second-climb) and [the third](#the-third-climb), and what broke then.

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

**The on-sale collapsed**, twice, among 100,000 writes a second. On a small host it got 500 holds a second and then next to none, and its owner changed 26 times; on a large one, 15 times. We had expected its owner to shed what it could not do, as it does in a small cluster. But the queue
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

## The third climb

There was room for one more run at full size, so we began by reading the two collapses again. In both, the hot show's median wait was 177 ms in the first second,
at 500 holds a second. So it was not the buyers that swamped the owner. [One cause](feeds.md#a-probe-flushed-the-feed-to-everybody) was mended already. We counted packets, for 300 nodes, and found three more things that grew with the fleet:

- **Pushes**: 100 a second to each relay, and 320 kB. They now go [down a tree](feeds.md#a-tree-of-relays).
- **Inquiries.** A node whose oldest request had waited 100 ms asked the shard's voters at every tick, even while answers were pouring in. That is up to 30,000 more packets
  a second for an owner, starting just when it falls behind. Now only silence counts, and it is asked about every 50 ms, since a voter that was asked once tells of its takeover unasked.
- **Writes to watchers.** Each relay allowed itself 10,000 a second, so the same crowd that cost 0.7 million on 68 relays would cost 3 million on 300. The tick now grows with the
  square root of the watchers, and the run had 0.8 million.

We also let an operator [announce a show](balancing.md#announced-load). All four went in together, so we do not know which were needed.

**Not done: batching buyers at the forwarders.** Each of 300 nodes gets 67 a second, so a batch of two costs 15 ms. It could only pay once the owner is already slow.

**The rehearsal**, on 30 hosts, found that the benchmark's watchers never noticed a destroyed host: they send nothing, so nothing is refused. The audit rightly said that 167 had not
reached the last version. They now use TCP's keep-alive, which a node that runs and fails to push would still answer, so the audit is as strict as it was. A page has only its browser's
keep-alive, and we have not measured how long that takes. The audit itself had stalled in earlier runs by asking dead hosts again and again; it now passes them by.

**What held.** The on-sale was carried, at both loads and through both faults, and its owner changed only when we paused it. Zipf's 400,000 writes a second had a p99 of 26.5 ms.
No machine came up with broken links this time, and none was seen to lose them, which may be luck.

**What broke: a full host is taken for dead, again and again.** With the full load and the watchers together, a few hosts had no CPU left. They lost their shards, and within a second
or two claimed them again; and one that had just lost all of its own was handed another's. One shard changed owner five times in nine seconds.
Each change costs a full host more work. It stayed among a few hosts, lost nothing and ended after 50 s, but 334 requests were given up. We would try two things: a node that has just been
fenced should defer its claims for longer each time, and the balancer should give it nothing for a while. Both touch takeovers, so we did not make them without another run to check them.
We have since [reproduced it on one machine and mended it there](probation.md). Nearly all of those claims turned out to be the balancer's handovers.

**Not explained.** The hot show's successor took nearly twice the CPU that the first owner had, for the 20 s that we watched, and its buyers' median wait was 67 to 82 ms, against 23 to 25. And in one
short rehearsal at 30,000 holds a second, no charge was reported for the first six seconds, after which the show stalled for 2.5 s and shed for ten more.
