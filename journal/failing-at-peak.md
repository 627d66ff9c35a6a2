# Failing at peak

A takeover took 0.2 s at a light load. This entry is about what it costs in the middle of a sale on [the new engine](the-object-engine.md), and what the other faults cost.

## Where it stands

`bench sale` at **half** its rate, with 1,000 watchers and three or four nodes, on 16 cores of a machine that was busy with other work. Every answer was right. Waits are at the nodes that were not struck.
With no fault, the p99 there is 6 to 10 ms and often more, so these runs cannot show a return to within 10 ms. They show when the slowest wait of each 100 ms was back under 30.

| fault | runs | longest stall, ms | slowest wait under 30 ms after | failed attempts |
|---|---|---|---|---|
| `kill -9` of the owner | 2 | 193; 79 | 0.3 s; 0.3 s | none |
| the owner paused | 1 | 539 | 1.1 s. Its waking showed, with one wait of 73 ms | none |
| a follower paused, on the slower engine of 6884f232 | 1 | none | never left it. Its waking showed for 2.3 s, with up to 160 ms | none |
| a follower wiped at 330,000 holds, on that engine | 1 | 47 | up to 270 ms while it started and rehearsed. Full strength took 15 s | none |
| a rolling restart | 1 | 130 | 0.2 s after the first handover, but up to 300 ms while a node started | 6, at a stopping node |
| a majority paused for 10 s | 1 | | 7 s after it was back | |

**The whole sale has almost no figure.** We had one benchmark on a quiet machine of 32 cores, at 20,000 a second with all watchers. In three of its five runs the host withheld 4 to 7 cores, and the sale was behind before any fault and never caught up.
The other two, at 23eeb0dd, were stopped by our own time limit during the audit, so **their answers were not checked**, and only each second's p99 of all buyers is left. It was 6 to 8 ms before the owner was paused, and 610 and 549 in that second.
In the next it was 369 and 8.8. From then on it shows only the buyers of the paused node, who wait 2 s for each attempt. It was still 6 to 7 s four seconds after that node woke, when the next fault came. We do not know why.

**A node that starts shows in everybody's waits** when all share one machine. In the profile of the wiped follower, the bad seconds were those of its start and rehearsal. The other nodes' loops then got less CPU, not more, and the owner's export took a third of a core.
So we did not have a follower send the snapshot. We did not tell CPU from disk, try separate machines, or repeat the run with 2 million holds.

**A majority away.** Nobody is refused while a shard is silent, so ten seconds of buyers are all still there, and are served at the show's full speed of 30,000 to 47,000 a second.
We tried refusing a crowd once its shard has had no owner for a second (487b7417). That turned 25,000 buyers away, and the backlog still took 7 s, in one run on a busier host. An owner admits a standstill only after 3 s,
half the buyers were with the paused nodes, and one whose first attempt has timed out comes back after a 429. So it was not kept.

## Where a takeover's time went

Three or four nodes on 16 shared cores, 10,000 holds a second, and one or two runs for each column. The steps come from a trace of the new owner, in ms.

| | at first | with [huge pages](huge-pages.md) | with the keeper |
|---|---|---|---|
| from the kill to the closed link | about 250 | about 100 | 2 to 23, timed apart |
| the claim, at the coordinator | | 13 to 17 | 17 |
| fence, barrier and fold | | 6 to 15 | 11 |
| the shard's head | | 6 | 5 |
| the show's first batch | 70 | 45 to 76 | 75 |
| the longest stall, as buyers saw it | 381 | 211 to 242 | 193; 79 |

We had expected the coordinator, the repeats of calls or the entry nodes to matter. None did: the stall is the kernel and the load. In the run of 193 ms the steps add up to about 120, and we did not find the rest.

### The kernel

Huge pages left 330 MB of a node in small ones, mostly `malloc`'s. Three kills then took 312, 187 and 86 ms to close a socket, and the last thread's kernel stack was in `exit_mmap` all that time.

| option | verdict |
|---|---|
| Doubt a hot owner after 100 ms without an append. | Not built. Hosts stall for that long, and each false takeover costs more than the stall. |
| A thread with descriptors of its own holds a connection to each peer. | Not built. It would exit before the last thread, but needs a second connection, or a port. |
| **A child process shares the memory, and exits after the node** (`MemoryKeeper`). | Kept: 2, 19 and 23 ms. |

We had [rejected that](takeover.md#where-the-time-goes-after-a-failure) for fear of an orphan that holds gigabytes. But the child only reads a pipe that the node holds, so it cannot outlast it.
Even stopping it does not keep it: our first test tried that, and the kernel woke it as an orphan. The price is eighty lines of calls to the C library, and a second process that shows the node's memory in `ps`. A machine that fails gains nothing.

### The silence

An owner was doubted 600 ms after its last heartbeat, which allows for the heartbeats that a resting node leaves out. One that is shipping entries leaves out none, so it is now doubted after 500 ms, and is forgiven the same 400 ms stall as one that rests.
A pause stalled the sale for 658 ms before and 539 after, in one run each, with a faster engine in the second.

### The load

Of 86 ms in one profile, 46 read the show's 15,625 pages of seats, and 14 its calls and timers. No part of the scan stands out: RocksDB's iterator is 16 ms, and merging the write-back's runs 12.
Warming RocksDB's cache during the silence would gain under 10. The real cure is a follower that keeps a hot object's rows in memory, which costs every follower the commit of every row. We did not build it.

### Afterwards

For about a second the new owner compiles on three or four cores. Some 30 methods meet a branch that the rehearsal never took, mostly of large tables and of calls that wait for a connection. It also dials thousands of connections, and reads the inherited request keys into a filter, at about 1 µs each.
None of that is on the show's thread but the misses of that filter, which were a quarter of a request's turn.

## A backlog that ran twice

`BacklogStoriesTest` found this within an hour of being written. When a majority came back, the owner granted nothing for 1.4 s, as far as buyers could tell. It had turned back the first few requests of a waking node, and admitted the rest.
That node then sent all of them again, and dropped the answers to the first attempts. If the same owner goes on and nothing may have been lost, a node now repeats only what was turned back (`Route`).

## Seed 438

`simulate --losses --seed 438` made no progress at e23e6b44. A voter was killed, and its snapshot began 76 times in two minutes. That seed folds every 288 ms, and keeps 16 kB for replicas that lag,
so each large fold ended the pin on the entries after the snapshot. That is [the old design's bug](bugs/054-snapshot-starts-over.md): e23e6b44 is from a branch that did not have [the archive](catching-up-from-disk.md) yet.
With it, the seed takes the same course up to the kill, and one snapshot heals the voter in 3 s. `aSoundVoterCatchesUpThoughEachFoldIsMoreThanItsPipelineHolds` tells that story.

A sibling was still there, and showed when a change to the calls made writes burstier. A voter with 20 ms syncs was acknowledging steadily, 4 kB behind, and was sent a snapshot because that was all that its story retains.
The entries of a member that has just acknowledged some, and is within one pipeline of the log's end, are now pinned like those of one that lingers. At the real bounds this needs a disk that is nearly full.

## A slow owner

An owner said that it was slow once one entry had waited 3 s for a majority. But a link that is a little too slow builds its queue slowly, so that took long.
It now says so once every wait has been over 0.6 s for 3 s, which is CoDel's test for a standing queue (`Lag`). Seconds until it was replaced, in `SlowLinkStoriesTest`, whose sale needs about 6,500 bytes a second:

| its links, bytes a second | 500 | 1,500 | 2,500 | 3,500 | 4,500 | 6,000 |
|---|---|---|---|---|---|---|
| before | 5 | 6 | 8 | 9 | 15 | 36 |
| after | 4 | 4 | 4 | 5 | 6 | 12 |

In the last two it is replaced within 3 s of the waits reaching 0.6 s. We did not lower that bound: a flooded host's gates wait 100 to 250 ms, and [passing a flood round](a-busy-owner.md) helps nobody.

## A voter that is always too slow

It cannot catch up unless the shard slows down, and [that was tried and undone](bugs/a-slow-voter-stopped-a-sound-majority.md). So repair now replaces it, once it has lost as much ground as a node retains. With no free node it stays behind, as before.

## Shards were given to nodes that were leaving, or cold

In a rolling restart, the logs showed the other owners pausing eight shards at a time for the node that was stopping. It had just given everything away, so it was the emptiest, and it declines invitations. Each try cost those shards 50 ms.
A node that had just started was given shards while it still rehearsed. Both are now on [probation](probation.md) for as long as that lasts, which needed no new message.

## A storm of claims

Three nodes with 65,536 shards were not up after 150 s. Each began all its claims at once, and repeated a pre-vote for every shard five times a second. The loop fell so far behind that claims lapsed and began again.
A node now campaigns for 256 shards at a time (`Campaigns`). A plain bound would not do: two voters might pick different shards, and shards with no majority would keep their places for ever.
So a follower that waits still answers another's pre-vote, as in Raft, and one that gets no support within a retry goes to the back of the queue.

That cluster now opens a steady 600 shards a second: 49,000 in the 83 s that we watched. The loop is still full, with what it does for every replica at each heartbeat (heartbeats 17%, looking in 13%, repair 13%).
We left that, since a node is meant to have some dozens of replicas.

## The simulator has a capacity

Work took no simulated time, so no seed could show a backlog feeding itself. A story can now give a machine a cost for each event, turn and read (`WorkCosts`).
A worker's task still runs in one step, on a clock of its own, and its effects wait until the world has caught up. Letting the world run inside the task, as a blocked worker does, would have made one node's turns wait for another's.

Our first check had a fixed time for the backlog to drain, guessed from the costs. It was wrong by 5%, and would have moved with every change to the engine. `BacklogStoriesTest` now measures the owner's load *u* before the fault,
and allows *stall* × *u* / (1 − *u*), which is what the backlog takes if being late makes no work dearer. At *u* = 0.59, five seconds without a majority took 6.3 s of the 7.3 allowed, although the buyers got 25,000 refusals meanwhile.
