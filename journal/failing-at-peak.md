# Failing at peak

A takeover took 0.2 s at a light load. This entry is about what it costs in the middle of a sale on [the new engine](the-object-engine.md), and what the other faults cost.

## Where a takeover's time went

Three or four nodes on 16 shared cores, 10,000 holds a second, and one run for each column. The steps come from a trace of the new owner, in ms.

| | at first | with [huge pages](huge-pages.md) | with the keeper |
|---|---|---|---|
| from the kill to the closed link | about 250 | about 100 | 2 to 23, timed apart |
| the claim, at the coordinator | | 13 to 17 | 17 |
| fence, barrier and fold | | 6 to 15 | 11 |
| the shard's head | | 6 | 5 |
| the show's first batch | 70 | 45 to 76 | 75 |
| the longest stall, as buyers saw it | 381 | 211 to 242 | 193 |

We had expected the coordinator, the repeats of calls or the entry nodes to matter. None did: the stall is the kernel and the load.

### The kernel

Huge pages left 330 MB of a node in small ones, mostly `malloc`'s. Three kills then took 312, 187 and 86 ms to close a socket, and the last thread's kernel stack was in `exit_mmap` all that time.

| option | verdict |
|---|---|
| Doubt a hot owner after 100 ms without an append. | Not built. Hosts stall for that long, and each false takeover costs more than the stall. |
| A thread with descriptors of its own holds a connection to each peer. | Not built. It would exit before the last thread, but needs a second connection, or a port. |
| **A child process shares the memory, and exits after the node** (`MemoryKeeper`). | Kept: 2, 19 and 23 ms. |

We had [rejected that](takeover.md#where-the-time-goes-after-a-failure) for fear of an orphan that holds gigabytes. But the child only reads a pipe that the node holds, so it cannot outlast it.
Even stopping it does not keep it: our first test tried that, and the kernel woke it as an orphan. The price is sixty lines of calls to the C library, and a second process that shows the node's memory in `ps`. A machine that fails gains nothing.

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
