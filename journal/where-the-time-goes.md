# Where the time goes

[A later run](the-full-size-with-ranking.md) did not collapse.

**At full size the sale collapsed in its twelfth second, and never caught up.** Its owner's machine lost half of its cores to other tenants, and kept the show for twelve more seconds.
Nothing was lost, but 272,328 requests were given up, and the audit found [450,670 holds that expired wrongly](#the-expired-holds). Among 33 hosts the same script met its goals, with every answer right.
[Three cures](#the-cures) followed, and [four things still stand in the way](#what-stands-in-the-way).

**The machines mostly wait for one another, and the slowest set everyone's pace.** Under steady load they compute for 12% of their time, send for 28%, lose 16% to other tenants and idle for 41%.

## The question

Where does the main job spend its time: in starting, under steady load, as a sale opens, when its owner loses power, and as a tour of ten shows opens?
Packets' cost, stolen time and the move to a larger host exist only on separate machines, and a sale had opened ten times slower among 309 than among 33.

## The run

This is one run of 4af106cb, on 279 hosts of four cores and 30 of eight, with 50 machines for the load:

    bench sale --warmup 100s --duration 100s --tour 10 --tour-at 72s --watchers 50000 \
        --other-shows 2000000 --other-rate 160000 --other-with-account 0.5 --patience 60s

The sale's owner lost power at second 56, and stayed down. Its machine then reset connections, so it was found dead sooner than a silent one would be.
Packets cross a tunnel that uses the hosts' cores, and machines differ by up to a factor of two. Half as much again was stolen as in the run of f19c17e4, so the two do not compare.

| phase | start and warm-up | making 2 million shows | steady, 453,000 writes a second | the sale opens | its owner loses power | the tour opens |
|---|---|---|---|---|---|---|
| **it took** | 54 s | 10 s | 21 ms a request | a median of 100 ms by second 8, then **collapse** | replaced in about 1 s, **never caught up** | **never caught up** |
| **the limit** | 18 s | 0.2 s | 10 ms | 0.4 s | 2 s | 0.4 s |
| half; 90%; the last host done, s | 46; 47; 54 | 10.3; 10.3; 10.5 | | 6; never; never | never | never |
| the hot shows' typical request; slowest 1%, ms | | | | 430; 8,200 | 20,000; given up | 14,000; given up |
| the other shows' | | 77; 915 | 21; 197 | 56; 10,500 | 37; 5,600 | 86; 10,000 |
| computing, % of all cores | 31 | 35 | 12 | 15 | 14 | 20 |
| of which the compilers | 14 | 25 | 1.5 | 2.6 | 2.2 | 2.9 |
| sending: the node; the tunnel and kernel threads | 1; 3 | 3; 23 | 4; 24 | 4; 27 | 4; 27 | 5; 29 |
| disk: computing; idle with a sync under way | 1; 0 | 1; 1 | 2; 4 | 2; 4 | 2; 4 | 2; 3 |
| stolen | 5 | 12 | 16 | 15 | 13 | 13 |
| waiting | 56 | 28 | 41 | 36 | 38 | 31 |
| for what | the last node to register (20 s), and the rehearsal's few threads | the load's next request | requests | the one owner | the one starved follower | the sale's backlog, and the provider |
| why the last were last | a slower machine: it lost a third, and took 19 s to touch its heap | all ended with the load | slower machines | a machine that became slower | the same machine | more work, and slower load machines |
| **33 hosts:** half; 90%; the last, s | 42; 43; 43 | 3.5; 3.5; 3.5 | | 3; 3; 3 | 6; 6; 6 | 2; 2; 2 |
| their typical request; slowest 1%, ms | | 25; 240 | 8; 50 | 32; 122 | 25; 175 | 28; 98 |
| their share that was stolen, % | 3 | 9 | 7 | 9 | 9 | 8 |

**The last two columns began in the sale's backlog,** so they show a fleet that is already down, and not a clean fault or tour. The 33 hosts were 24 small and nine large, with a tenth of the other shows and watchers, and a tour of three.

- A host is *done* with an opening or a fault once 99% of what it forwards takes under 250 ms, for three seconds. Waits are the median second's, and are the buyers', but for the making of shows, where they are the entry nodes'.
- Shares come from each thread's and each machine's counters, and add up to between 97 and 104%. The node's sending is the kernel time of its threads that own sockets. They cover the time until 90% were done, or else the first 10, 15 and 28 s.
- In these runs the entry nodes timed tickets too, which wait for a packet to share. They now time only clients' requests.

### How the limits are counted

| | |
|---|---|
| start | The CPU time that it used, spread over all cores. Nearly all of that is rehearsing and compiling, which a node could do without: its JVM and 16 claims need about 2 s. |
| making shows | Two packets at the host and a turn for each, which no batching can share: 140 µs, over 1,356 cores. A small C program had earlier needed 120 µs for a packet, over both ends. |
| a request | Three round trips and a sync: buyer to entry node, to owner, to follower. A bare handshake between two hosts took 3.0 ms under that load, and a sync 0.8. For the slowest 1% it is at least 68 ms, since a handshake's p99 was 61. |
| an opening | A tenth of a second to notice the crowd and move an empty show. The owner granted at most 28,000 holds a second for the 20,000 that came, so each second lost takes 2.5 more. |
| a power loss | The 0.6 s of silence by which an owner is found dead, times the same 3.5. |

Steady requests are thus at twice their limit, and the slowest 1% at three times. Of the typical 21 ms, 5.5 are the gate, 0.9 the mailbox and 6 the other two round trips. The rest is spent in and before the loops, on their pauses and on waiting for a core.

## Why the slowest were slow

**Stolen time makes the steady tail, and it does so in the network.** A handshake involves none of our threads.

| the share stolen from a host | hosts | a handshake's p50; p99, by its worse end | a sync's mean | gate waits over 10 ms |
|---|---|---|---|---|
| under 7.5% | 116 | 1.7; 7 ms | 0.5 ms | 8% |
| up to 25% | 136 | 2.6; 26 ms | 0.9 ms | 24% |
| more | 57 | 6.4; 110 ms | 2.2 ms | 52% |

Buyers go to any node, so a fifth of them enter at a host of the last kind, whatever it owns. Before the sale 80 hosts were on probation, 14 of them large, and 1,354 shards changed owner in 110 s.
This time those verdicts were true, and that is about all the shards that 80 hosts own. So bounding the share on probation would only keep shards on bad hosts.

**The sale's opening went as designed.** The show had a large owner after 1.7 s and three large replicas after 4.4. By second 8 its backlog was gone, and its gate took 22 ms.
The new owner kept 24 of its 48 other shards. We suppose that their other voters were on probation, or had hot shards of their own.

**The collapse.** From second 11 that owner lost 4 to 5 of its eight cores. Its gate took 0.5 to 1.7 s, and it granted 4,000 to 11,000 holds in most seconds.
It knew by second 13.5 that it was starved, and both followers were well. But it began no handover, and lost the show only at 23.7, by falling silent.
The successor had about a fifth to spare, and could not work off 12 s of buyers in the 32 s that it had.

**The power loss.** The starved machine was still a voter, since nothing replaces a follower of the same size. So it became the only follower, and the gate took up to 4.9 s. The dead voter was replaced only after 49 s.

**Everybody's seconds were the load's.** From the sale's first second the other shows' p99 was 10 s, nearly all of it before a request was sent. The entry nodes saw 0.3 s.
The watchers took 5.5 GB a second, or 110 MB at each load machine. Fourteen of the 50 then sent over 300 packets a second again, with their tunnel's one thread starved or full.
The earlier run's unexplained 200 to 300 ms fits the same two causes: handshakes alone have a p99 of 135 ms during a sale. Watchers need machines of their own.

**Gathering** cost 7 ms at the median before the sale, and 23 during it, though the gathered requests also go to busier owners. With it, the hot owner still had 30,000 to 40,000 packets a second each way, and its tunnel's thread was 70 to 90% busy.
So it stays: 24,000 more would not fit. That is arithmetic, and no run without it was made at this size.

**A writing turn** took 485 µs in the nodes, 44 in their compilers and 719 in the tunnel and kernel threads, with 4.3 packets and 0.46 syncs. The loop has 236 µs of it, and the turn 84. A third of the links' packets are TCP's bare acknowledgments.

## The expired holds

The audit covered 32 million holds, 15 million tickets and every watcher. It found no other kind of wrong answer than these two:

- **436,510 holds expired before their charge had reached the provider.**
- **14,160 expired though the provider had written its approval in time,** in the examples by 1.6 to 1.8 s.

We kept only the first 101,000, which are all of one show of the tour. Its owner was well, but its provider's machine lost 4.4 of eight cores, and sent 1,100 packets a second again.
The owner had 29,000 calls under way, could send 90 a second, and refused buyers as A7 demands. After eight seconds the calls timed out, and it took the provider for down.
A service that is down holds up no write, so it then granted holds again, and its unsent calls grew by 160,000 in six seconds.

So for that show the provider was out of reach, unknown to the audit. The large hosts' records end at second 105, and the audit kept no count by show, so the rest is by counters:

| owners whose timers fired by the thousand | what their counters show | their providers' machines |
|---|---|---|
| three, which took the provider for down | Calls under way rose to the limit of 29,000 at the two that we traced, and answers stopped for seven seconds or more. Their thread for calls was a tenth busy. | lost 2 to 4 cores, and sent 340 to 990 packets a second again |
| four new owners | The three that we traced had inherited 33,000 to 40,000 open calls, which are in doubt, so their holds could not expire. Their own answers came in bursts, two to six seconds apart. | had their tunnel's thread 82 to 93% busy, and sent 200 to 880 again |

The contract allows for a 200 that the network withholds, and nothing suggests that one which had arrived lost to its timer. **That is not proved:** nobody recorded when each arrived.
A provider that we choked on one machine gave 77,000 and 103,000 holds with no charge in two runs, and none that expired after a timely 200.
The holds with no charge are ours, and [only a part of that is mended](bugs/a-choked-provider-gets-holds-that-it-cannot-charge.md).

## The cures

| | what it gains by itself |
|---|---|
| A starved owner tries its other follower, if the first lags (`Evacuation`). It used to ask only the first. | In a story it hands over within 0.5 s. We infer that this kept the show above: both followers were steady, and the second took over. We could not make one lag on real machines. |
| A hot shard's large follower is replaced by a steady equal after 30 s of probation (`HotMoves`). | After a power loss the gate took 10 ms, not 35. **The sale came back no sooner.** |
| A host with no outputs is starved if it loses more than it gets (`StealWatch`). | Not measured. Such a host only follows, and could otherwise never be replaced. |

On the same 33 machines, other processes took 55% of the cores of the sale's owner from second 20, and its node read that as stolen. The next owner lost power at second 71 or 76. Each column is one run, and every answer was right.

| | 4af106cb | 66ed0ac9 |
|---|---|---|
| before the sale: typical p99 | 17 ms | 18 ms |
| the sale's full rate after | 5 s | 5 s |
| the starved owner handed over after | 3.2 s | 2.4 s |
| its seat went to another host after | never | 44 s, of which 11 were copying |
| after the power loss: the gate's median | 35 ms | 10 ms |
| holds a second that the successor could grant | 27,000 to 30,000 | 19,000 to 24,000 |
| full rate again after | 20 s | **not within 24 s** |

Both successors' turn threads were full. The second was another machine, whose copy was 16 s old and still being compacted, and it had just seeded a further follower. We cannot tell which of those made it slower.
The replacement stays, since at full size the starved follower held the gate for seconds. But a fresh replica should not be the first choice of a takeover.

## A tour of ten among 111 hosts

Does a tour of ten open in time, among the fewest hosts that gather requests? We ran 66ed0ac9 on 81 small hosts and 30 large, with 160,000 other writes a second and 12,000 watchers. The tour followed 25 s of the sale.
**Neither reached its full rate,** but nothing was given up, and every answer was right. This time the load's machines had room, and the hosts lost 18% of their CPU.

- **The sale** had a large owner after two seconds, which lost 1 to 1.8 cores. Its compiler took up to two more for eight seconds, while it seeded two followers until second 14. It then granted 23,000 a second for the 20,000 that came, and was still a second behind when the tour began.
- **The tour's** seven busiest shows had large owners after 2 to 10 s, and another after 25. One began on a large host, and one never reached one. Twelve of the 30 large hosts were on probation by then.
  From its 15th second the fleet answered a little more than came, with a median of 2 to 4 s, and a p99 of up to 21.
- **Every node folds every feed.** With ten in place of one, a small host's feeds and young collections took 0.61 cores, not 0.15.

## What stands in the way

| | the measurement | what we would do |
|---|---|---|
| 1. A hot show has too little to spare. | Its one thread grants 19,000 to 30,000 holds a second on these machines, for 20,000 that come. So a second's pause costs from two seconds to for ever. | A cheaper turn, or a show split by seats. |
| 2. A new owner is cold. | For 4 to 8 s it grants about half, while its compiler takes up to two cores. | Let followers run the show's code. Seed only once the backlog has gone, which is not built. |
| 3. Stolen time. | A bare handshake's p99 is 7 ms between quiet hosts, and 110 with a starved one. No goal for the p99 of 35 ms can be met among them. | Have the load balancer follow `/health/spare`, which such a host fails. These runs did not. Or use hosts with cores of their own. |
| 4. A write's packets. | 3.2 for each writing turn among 33 hosts and 4.3 among 309, for 485 µs in the node and 719 below it. The limit is about 140. | Send buyers to owners, or use fewer and larger hosts. Links under this load hardly ping, and [the bare acknowledgments are TCP's](planning-beside-the-loop.md#not-built). No cure was measured. |

The balancer's host spent 0.09 cores more in its loop than its peers, so [planning beside the loop](planning-beside-the-loop.md) stays unmerged.

## 1,000 nodes

`simulate fleet` started 1,000 nodes and 16,000 shards in 8.0 simulated seconds, with one coordinator write for each shard. A destroyed node's shards were served after 0.6 s, and whole after 31.6, for 470 operations.
We stopped it after seven minutes, before it had repaired a lost zone. It does not hold 10 million objects: the control plane knows only shards, and each node would have 10,000 objects, against 6,500 above.

On paper, the first to break would be the four above, which do not depend on the fleet's size. Then, in order:

1. **The watchers.** Ten sales with 50,000 each are 55 GB a second, and every node folds all ten feeds.
2. **Large hosts that are well.** Ten sales need thirty, and nearly half were on probation here. So they need sixty.
3. **The mesh.** With 1,000 links no frame finds company, and each brings a bare acknowledgment.
4. **The coordinator.** Each member used a core for 309 nodes, two thirds of it for packets, so it would need four.
5. **The balancer's round,** which stops one node's loop for 44 ms.
