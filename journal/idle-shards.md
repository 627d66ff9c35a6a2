# Idle shards

**Problem.** A cluster cannot use more nodes than it has shards, so it should start with many. But with 4,096, each of three idle nodes used 0.3 cores.
Every burst flushed every served shard twice, every tick walked every engine and every copy, and every heartbeat was built from all replicas and read into them.
[An earlier attempt](bugs/many-shards-open-slowly.md) thinned some of those walks, and was undone.

## The rule

**Whatever has nothing pending is not visited, and what it depends on is watched once for the node.**

| walk | now |
|---|---|
| each replica, with each heartbeat | It rests once a tick would do nothing. `Vigil` looks at all only when a neighbour goes or comes back, or the node is leaving or starved. |
| building a heartbeat | Replicas report their changes, and the frame is kept (`Neighbours`). |
| reading one | A frame that repeats the last is compared, not decoded, and its followers share its time (`Hearings`). |
| each copy, four times a tick | Only those with entries to apply. What is retained is a running total (`Copies`, `Retention`). |
| repair, five times a second | Only while a node is going, and there is another to take its place. |
| each engine, twice a burst | Those that ask. |
| each engine, each tick | It says how long it can rest: until its next timer, or the next saving of its keys' age (`Rota`). |
| all replicas for the metrics, four times a second | Only for a scrape. |
| finding a listing's clerk, as many hashes as shards | They are remembered (`Clerks`). |
| all objects in memory, for each shard that is fenced | Its own. |

**Heartbeats still name every shard.** Numbering them and sending differences would save 4 kB in each, among three nodes with 4,096 shards. It would need a
version of the links, and a way to recover from a lost one. Comparing bytes needs neither.

**A forgotten wake-up is a delay, not a hang.** Replicas are still looked in on in turn, but each only every 5 s, so that a story notices one that depends on it.
An engine never rests for longer than it has been quiet, or than 10 s.

**Takeovers go by recency.** A dead owner's shards used to be claimed in the order of their numbers, so the one with the sale might be the thousandth.

**The node's bound on unapplied entries** excused any shard with under 1 MB, which for 4,096 shards was no bound. That share now shrinks with their number.
The backlogs of calls and messages are still bounded for each shard. They are on disk.

## Figures

Three nodes and their coordinator shared four cores of a busy machine, with the quick compiler alone. One run each. The stall is that of the slowest of 100 objects after a `kill -9`.

| shards | | idle cores for each node | resident MB | live heap MB | start, s | stall, s |
|---|---|---|---|---|---|---|
| 64 | before | 0.04 | 390 | 87 | 6.0 | 0.13 |
| 64 | after | 0.04 | 370 | 87 | | 0.21 |
| 1,024 | after | 0.035 | 410 | 94 | 6.4 | 0.24 |
| 4,096 | before | 0.31 | 615 | 116 | 10.6 | 1.43 |
| 4,096 | after, under a profiler | 0.05 | 530 | 120 | 13.8 | 0.84 |
| 65,536 | after, under a profiler | 0.22 | 1,820 | 587 | 133 | 7.3 |
| 65,536 | with the three changes below, likewise | 0.29, of which the loop 0.05 | 1,760 | 607 | 83 | 2.2 |

With no profiler, 65,536 opened in 74 s on those cores, and in 56 s on 20 (`bench/shards.py 65536`), where the goal was a minute. While they opened, three walks of the map took most of the time. They were removed together.

- The balancer drafted the whole cluster each second, even when it could propose nothing: 23% of the loop.
- The search for peers read every record although it had found all three nodes: 19%.
- The publisher read all records for each of its 66 pages.

What is left is spread out. A fifth is heartbeats, which are read whole while each differs from the last.

## The default stays

4,096 misses the goals of 100 MB and half a second more than 64. So we timed 1,024, which meets those, in the sale: `bench sale --duration 20s`, five nodes on 32 cores, in turn.
A sale's first seconds set the p99 of one so short.

| shards | buyers' p50 | buyers' p99 | other shows' p99 | nodes' cores | shards left on the show's owner |
|---|---|---|---|---|---|
| 64 | 3.6; 3.4; 3.8 | 142; 162; 164 | 35; 13; 16 | 14.5; 14.4; 14.5 | 1 |
| 1,024 | 20; 7.5; 13 | 647; 326; 237 | 72; 43; 87 | 15.6; 14.7; 15.2 | 135 |

The CPU is within a tenth, but the waits are not, so **the default is still 16 for each node, and at least 64.**

The last column may be much of the reason, and not thinner batches. The balancer weighs an idle shard like 250 writes a second, however small a part of the objects it has.
So the show's owner kept an eighth of all other work. Moves were bounded for a few large shards too: four copies and eight handovers for each node in a round.
Now several of a node's many shards count as one, in weights and in those bounds (`Grain`). In `BalancingTest` the hot shard's neighbours then all leave, and three nodes with 1,024 or 4,096 shards grow evenly to 300.

We timed it again after that change, at feebb290, with sales of 30 s. The show's owner was left with one shard each time.

| shards | buyers' p50 | buyers' p99 | others' p99 | nodes' cores | the same in the last 10 s | core-seconds stolen |
|---|---|---|---|---|---|---|
| 80 | 4.0; 3.3; 2.5 | 389; 161; 11 | 112; 48; 8 | 13.2; 13.8; 12.6 | 12.3; 12.6; 12.3 | 61; 11; 1 |
| 1,024 | 5.2; 4.8; 4.3 | 147; 66; 51 | 55; 46; 41 | 14.9; 14.5; 14.6 | 13.5; 13.5; 13.7 | 5; 2; 1 |

The weighting was most of the first gap. **What remains is 11% more CPU, and on a quiet host about twice the wait, so the default stays.** The p99s overlap only because the host stole from two runs of the first row.
In the quietest pair, the median second's p99 was 6 against 11, and the worst second's 22 against 167.

- **No shard is idle in a sale.** Some 14,000 tickets and other holds a second reach each of 1,024 shards every 70 ms, so little is shared, and few rest for long.
  In profiles of two starved sales, ticks were 32% of the loops' time, against 12%.
- **The difference is all on the way in.** Turns, calls, logs and stores cost the same to a tenth of a core. The loops took 3.6 cores both ways, but with 80 shards that includes the clients' connections.
  With 1,024 they seem to have had no room for those, and the HTTP threads took 1.0 cores, against 0.06 to 0.19.
- **The show's owner hands over 200 shards, and not 15,** in the sale's first seconds. We think that this makes the slow fourth second, but did not trace it.

A cure would have the shards that have the same owner and followers share their entries, rounds and ticks. That is a change to replication as large as the splits that [we gave up](growing-without-splits.md).
Since the sale decides the matter, we did not time the fleet or holds over many shows at 1,024, or grow real nodes to 48. Growth to 300 is tested on the balancer's drafts, and not in the simulator.

## What we got wrong

- A resting owner's clocks stood for waiting: its shard would have been at a standstill after 3 s, and its followers late. Waking resets them.
- A tally of timers can be negative, since only parked ones count. Testing it for zero kept such a shard awake.
- A seed failed with an object that never answered, and we looked for a lost wake-up. The object had been suspended as a runaway loop, because that seed bounds messages at 5,
  and so a loop's growth at 2. The new timing had only drawn other receivers. A runaway must now have grown by 16 at least.
