# What an idle or nearly idle node costs

**Problem.** Among 1,000 nodes, an idle one used 4% of a core and 1,260 MB, against goals of 2% and 400 MB. A node with 1,333 writes a
second, spread over 16 shards, spent 0.4 to 0.8 ms on each. All figures here are from one busy machine, with each node held to two cores;
[performance.md](the-first-engines-figures.md#the-fleet) has those from separate ones.

## CPU

We blamed the ticks, which visited 48 replicas 100 times a second. By thread, a minute after the start, **half of the 4% was the JIT
compiler**, which goes on for minutes because idle code gets warm so slowly. The loop used 1.7 to 2.0%, in 274 wake-ups a second.

- A replica that has had no event for a silence, and has nothing pending, rests: it is looked in on once for each heartbeat. We kept that
  look, though an idle shard would cost even less without it, since it makes a forgotten wake-up a delay of 100 ms and not a hang.
  A follower whose owner is late wakes up, so takeovers begin no later.
- When all replicas rest, the loop ticks once for each heartbeat (`Pulse`). Timers of an idle node may then fire 100 ms late.
- That left 1.5 to 1.6%, so the ticks had been the smaller part. The rest is 160 heartbeats a second each way, and a node at rest now sends
  every other one. It can be paused for 400 ms, not 500, before it is replaced.

## Memory

Half the heap was touched at the start, because [first touches slowed a rush](cold-start.md). No one heap gives both. But hot shards now
move to large hosts, so the launcher goes by the host: with eight cores or more it keeps the heap, and with fewer both the heap and
`malloc` give back what lies unused. We first let that heap start at 64 MB. Nodes settled at 212 to 253 MB within a minute, but under load the p99 [doubled](the-fleet.md#the-second-climb).
It now starts touched, like a large host's, and takes six minutes to shrink to 355 MB.

An object that is not in memory costs no heap: 14.7 MB were live in an empty node, and 15.9 MB after a restart with a million shows.
One that is in memory cost 6 kB, where the cache counted 2.6, so a full cache was over twice its bound. It now counts 4 kB and the state.

## Packets

A hot shard's writes share packets and syncs. In a fleet, each write has its own, and counting them showed two kinds that nobody needed:

- An owner that falls idle tells its followers how far the log is durable. It did so at the next tick, and a shard with a write every
  12 ms is idle at most ticks. It now waits for 100 ms of quiet.
- Half of Larkfield's writes are the provider's answers. With no watcher and no ticket to send, their only effect is to remove a call
  and a timer. Each output now says whether anyone awaits it. An entry with none that is awaited lingers for up to 50 ms, and leaves with the
  shard's next entry or round. The gate is untouched: a later read waits for that entry as ever, and sends it on its way. The price is that
  a takeover repeats some 50 ms more of answered calls, under the same keys.

Together they took a sync from 1.9 writes to 2.7, and six nodes from 5.0 cores to 4.7 (one run each). Loopback makes packets cheap.

## Commits

63a3104 lets replicas rest, 61b7a42 halves the heartbeats, da0b8b4 gives memory back, and bc608c5 lets entries linger.
