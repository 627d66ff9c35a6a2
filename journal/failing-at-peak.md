# Failing at peak

A takeover took 0.2 s at a light load. This entry is about what it costs in the middle of a sale on [the new engine](the-object-engine.md), and what the other faults cost.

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
