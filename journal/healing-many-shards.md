# Healing many shards

**The problem.** With thousands of nearly empty shards, [a new disk took minutes to fill](bugs/waiting-snapshots-filled-the-loop.md), and the pace rose as fewer were left.
An owner that was seeding a member never rested, and all began at once. So every tick walked them all, while two parts were read at a time, each step behind a tick.

**Decision.** A node brings up at most 512 copies on any one other node at a time (`SnapshotQueue`). The other owners rest, even those whose shards are shut.

- A place lasts until the new disk has its seat, so a slow coordinator slows the queue, and is not flooded.
- A place comes free after 3 s without a seeding, so a coordinator that is away stops nothing for good.
- Places are counted for each receiver, so one that has stalled holds up no other.
- A shard that somebody waits for has 512 places more. An inquiry about a shard that is not served says so, and so does a write or a read that waits for a majority. Without those places it could wait behind 512 large copies.
- Learners do not queue. Repair and the balancer already bound them, and a hot shard's move must not wait.

| rejected, by reasoning | why |
|---|---|
| Make the walks cheaper. | That leaves the square, with a smaller factor. |
| Let every place lapse after some seconds, so that large copies block nobody. | On a starved node the copies under way would pile up again. |
| Send many small snapshots in one message. | It needs a new frame, and the time is already linear. It is the next step if 65,536 shards must heal within a minute. |

**Measured,** with three nodes and their coordinator on four cores, and only the quick compiler. Each is one run.

| | 2d95dd09 | now |
|---|---|---|
| 16,384 shards after `accept-loss` | 12 a second; over 15,000 shut after 98 s | a steady 310 a second; all open after 62 s |
| 24,576 shards, one new disk | 2,111 to 12,183 short after 130 s; reads stalled for 7 to 19 s | full strength after 41 s; no object went 5 s without an answer |

## A drain

Repair read the whole map several times in each round, five times a second, to begin at most 64 moves. So a drain's work grew with the square of the shards too. This was found by reading.
One survey now serves a round for each 1,024 shards, unless it runs out, or the roster or the missing nodes change. Smaller clusters are surveyed in every round, as before.
It costs a voter that is left behind during a large drain up to that long a wait, 13 s with 65,536 shards.

| 16,384 shards, four nodes on four cores, one run each | before | now |
|---|---|---|
| replicas moved in 46 s, of about 12,300 | 8,400 | 11,100 |
| a lone read's median, in each ten seconds | 51 to 174 ms | 21 to 29 ms |
| the slowest read | 1.3 s | 3.1 s, which was not traced |

`LargeDrainStoryTest` has a survey that outlasts its round. It shows that a drain still ends, and nothing of the gain.

## With 65,536 shards

Each is one run, on five cores that other work shared, and with a `/cluster` every 15 s, which took 4 to 7 s itself.

| | |
|---|---|
| 24,576 shards, one new disk | full strength after 41 s; no object went 5 s without an answer |
| 65,536 shards, one new disk | full strength after 161 s. The last 35,000 took 41 s, and reads then waited up to 3.4 s |
| 65,536 shards, four nodes, a drain | about 70 replicas a second in its first 43 s, with reads of up to 5 s. We did not wait for its end |

So 2.7 times the shards took 3.9 times as long, and the first half was the slower. [The censuses and several walks](#what-was-not-linear) were to blame.

**The refused drain.** With 32,768 shards on four nodes that shared four cores, `drain` had said that only one node would be left, though all four ran. It counts the nodes that answer a census, which waited one second however long their reports were.
That now waits a second more for each 8,192 shards, up to four, and repeats its question as much less often. The drain above was accepted.

## What was not linear

We profiled a new disk with 65,536 shards. Three nodes and their coordinator had four cores, heaps of 2 GB and only the quick compiler, on a machine with a load of 60 to 100. A `/cluster` was asked for every 15 s.

In its first 140 s hardly a snapshot was sent. **Nodes kept each other's replicas awake.** A tick visited all that were awake, which made the node's heartbeat late. That woke all its peers' followers, whose ticks then made their heartbeats late.
The emptied node doubted an owner 190,000 times, and thousands of shards changed owners for nothing. Takeovers and snapshots are admitted by the tick, so they slowed as the shards grew.

**The rule now: the loop visits only so many replicas at once, however many the node has.**

| on the loop at once | of the first node's loop | now |
|---|---|---|
| ticking all that are awake | 27% | 1,024 a tick, in turn (`Host`) |
| bringing their heartbeats' lines up to date, three times for each heartbeat | 13% | in such a throng, with each one's tick or new record |
| looking in on all, whenever a neighbour seemed to go or come, and with each heartbeat of a starved node | 8% | 1,024 a tick (`Vigil`) |
| the balancer's draft, every 8 s | 7% | not while over 64 records change in a round, if there are 8,192 shards or more |
| a census: making a report, and reading three | 4%, in stalls of about a second | 2,048 replicas at a time, and coded on other threads (`Census`, `Canvass`) |
| making a heartbeat afresh for a new record that did not change it | 3%, and 10% once the rest was mended | the last one is kept |
| copying all records to find three peers | 2% | it stops at the third |

Each snapshot also began with a buffer of 256 kB, which was a seventh of all garbage.

The census was the surprise. A node that had just made its own report had been silent for so long that its peers' reports called it down. So 30,898 shards read as short for a minute after the last was whole, and asking caused takeovers.

| one run each | the last copy was in after | `/cluster` read 0 after |
|---|---|---|
| before | 255 s | not in 254 s |
| without the changes to the census and to heartbeats | 150 s | 211 s |
| now | 104 s | 114 s |
| now, with 24,576 shards | 22 s | 31 s |
| now, with 65,536 shards and heaps of 5 GB | 55 s | 64 s |

**So with a heap in proportion, 2.7 times the shards take 2.5 times as long.** On so few cores a local cluster's collector aims at half of its heap. With 2 GB, 65,536 replicas nearly fill that, and it runs without a break, on half of a node's CPU.
The last two rows asked for `/cluster` every 8 s. We did not run the code from before with the larger heap, so part of its 255 s is that collector's too.

Some work still takes all shards each time: a heartbeat that has changed, and the ticks of resting engines. Each was about a tenth to a fifth of a loop in the second run.

**Cost.** While over 1,024 of a node's replicas are awake, each is ticked less often, a busy one too. A census's report is no longer of one moment, though each of its shards is. With fewer replicas, nothing is visited later than it was.

**Tests.** `ThrongStoriesTest` and `CensusTest.andDoesOtherWorkWhileItMakesItsReport`. Only the runs above show the others.

## Not done

No accepted loss was run with 65,536 shards. While those four nodes started, a running one still missed the census, and some requests got 503 after ten seconds. So a drain can still be refused there.
It should ask only who is up, and not for every replica. `CensusTest.aNodeWhoseLinkIsOpenIsUpThoughItsReportIsLate` is expected to fail.
