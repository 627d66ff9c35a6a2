# Fewer syncs and packets

**Decision.** A quiet shard ships at once only to the followers that its majority needs. The other's append, sync and acknowledgment ride on other traffic (`Piggyback`). The log itself stays as it was.

## The problem

In [the fleet](the-fleet.md) a write took five packets and eight context switches. In the sale the logs took 0.77 cores, where a bare program with the same syncs takes 0.74.
A profile of the full sale had 68% of the log's thread in the kernel. Replication's own ticks and flushes were 2.6% of all CPU, and encoding entries for the log and the followers under a fifth of that.
So copies do not matter, and only the number of syncs and packets does. **All figures here are from single runs, on a machine that others shared.**

## A cheaper sync: no

| 8 KB, direct, prewritten; three rounds | CPU, µs | p50, µs | times that the thread slept |
|---|---|---|---|
| a write, then `fdatasync` | 49; 49; 47 | 141; 128; 137 | 2 |
| one write with `O_DSYNC` | 53; 43; 52 | 141; 123; 158 | 2 |

This disk has no write that passes its cache, so the kernel sends the same two requests either way.

## A pause between syncs: no

25846b75 keeps a least time between two syncs while requests crowd. These are three nodes, with 10,000 holds a second on 1,000 shows, and only the first compiler.

| least time | logs' cores | their wake-ups a second | loops' cores | p50; p99, ms |
|---|---|---|---|---|
| none | 0.59 | 17,200 | 1.93 | 3.0; 8.7 |
| 0.5 ms | 0.61 | 13,200 | 1.98 | 3.8; 11.1 |
| 1 ms | 0.42 | 8,100 | 2.00 | 3.9; 9.2 |

The loop's own linger already gathers the writes. A twentieth of a core for each node is not worth a millisecond of the buyer's wait. We had expected fewer acknowledgments to relieve the loops, and they did not.

## Shipping to a majority first: yes, for quiet shards

The owner prefers whichever follower last completed a majority. The other gets its entries with the next message to its node, or after 20 ms. If they are durable by then, the append says so,
and the follower neither starts a sync nor sends a packet for it. A round that is confirmed by then is not sent at all. A tick that finds anything undecided ships to everybody.

These are six nodes that believed they had two cores, under `bench fleet --route owner`. Packets include the clients' and the provider's. With five neighbours, 420 writes a second leave a link as idle as 1,333 do with sixteen.

| writes a second on each node | | packets a second | loops' cores | logs' cores | logs' wake-ups | p50; p99; p99.9, ms |
|---|---|---|---|---|---|---|
| 420 | to all | 7,470 | 1.76 | 0.53 | 12,700 | 2.0; 7.0; 11.0 |
| | to a majority | 6,320 | 1.60 | 0.44 | 10,100 | 1.9; 4.7; 14.2 |
| 1,333 | to all | 11,950 | 2.66 | 0.72 | 14,400 | 5.0; 24; 74 |
| | to a majority | 10,700 | 2.61 | 0.69 | 14,100 | 4.9; 25; 41 |

The host withheld more time from both runs "to all", so trust the counts more than the cores and the waits. **The gain is 10 to 15% of all packets, far from the half that we wanted.** It has not been run on separate machines.

**The price.** If the preferred follower or the owner's own disk hiccups, a write waits for the next traffic or tick, up to 10 ms. So a shard with five flushes in a tick, such as the hot show, still ships to all at once.
The third copy of a write is also made up to about 40 ms later.

**What the stories found.** With a tiny bound on retention, a follower that lingered had its entries shed, and needed a snapshot. They are now pinned from the moment that it lingers.
