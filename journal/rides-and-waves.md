# Rides and waves

**Decision.** On a busy node, a frame that nobody awaits rides on its link's next packet, or leaves after 40 ms (`Departures`). **A write in the fleet takes 2.8 to 2.9 packets where it took 3.3. Its CPU did not fall.**
We also built two changes of structure, turns on the loop and requests in waves, and kept neither. The goals of 2.5 packets and half of 2a26d29's CPU are both missed.

## The problem

[A write in the fleet](a-write-in-the-fleet.md) took 379 µs of the nodes' CPU and 3.3 packets, with a flat profile. We suspected the hand-offs between threads, and batches that were too small because each request meets a lingering loop six times.

## The question for separate machines

On one machine four nodes have three links each, no tunnel, and cores that nobody withholds. There, turns on the loop gained nothing (264 µs and 260), and waves gained up to an eighth (229).
**With 29 links and real packets, do waves stay together, and what do they and each smaller lever save within a p99 of 50 ms?** Thirty hosts are the fleet on which the earlier figures were taken.

## The options

- **Rides.** Tickets, their receipts, heartbeats, and the third replica's entries and acknowledgments wait in their connection. Before, only replication's messages rode, and only on each other.
- **Run to completion.** The loop runs the turns itself, and in a second variant the syncs too. That is a bound and no design, since one handler that blocks would stop the node.
- **Waves.** Each node adopts the latest time that it hears on any link, so all share a clock and tick together. They keep clients' requests until a tick. All later steps then come bunched, and a request waits once and not six times.

Each variant had four turns of four seconds, in a drawn order, in one run on 30 two-core machines at 40,000 writes a second. Every answer was right. 2700a8b6 has the code.
Waits are medians of single seconds. The CPU varies by about 10 µs, and the p99 by 20 ms, between variants that hardly differ. The hosts withheld 90 to 140 µs for each write.

| for one write | node, µs | network, µs | packets | switches | p50; p99, ms |
|---|---|---|---|---|---|
| as before | 375 | 427 | 3.30 | 5.1 | 13; 64 |
| **rides (kept)** | 367 | 405 | 2.94 | 4.8 | 12; 49 |
| ship to the third replica only at a write's second tick | 368 | 427 | 3.23 | 5.1 | 12; 42 |
| turns on the loop | 359 | 433 | 3.33 | 4.6 | 13; 44 |
| turns and syncs on the loop | 340 | 425 | 3.25 | 3.5 | 17; 67 |
| loop, turns, log and calls on one core | 362 | 430 | 3.28 | 4.8 | 14; 60 |
| nice collector and compilers | 370 | 435 | 3.31 | 5.1 | 12; 48 |
| rides, the second tick and a leisure of 80 ms | 370 | 396 | 2.83 | 4.7 | 13; 35 |
| those, answers that wake no worker, and folds every 60 ms | 371 | 399 | 2.84 | 4.6 | 13; 36 |
| those three, and a linger of 2 ms | 362 | 366 | 2.70 | 3.7 | 19; 51 |
| those three, and waves of 10 ms | 352 | 369 | 2.66 | 4.1 | 19; 59 |
| those three, and waves of 20 ms | 330 | 339 | 2.50 | 3.4 | 24; 56 |
| those three, and a linger of 4 ms | 317 | 336 | 2.46 | 2.7 | 30; 61 |

**Waves lie on about the same curve as a longer linger,** which needs no shared clock. Either reaches 2.5 packets, and only by doubling the median and passing 50 ms.
**All hand-offs together are a tenth of a write,** so no safe way to run turns on the loop can be worth its risk. The second tick would double the wait behind a follower's hiccup, for 0.07 packets.

A second run had four neighbours for each host: 3.00 packets as before, and 2.74 with the three levers. So rides take most of what fewer neighbours gave. Half of its hosts had G1 and compact headers, and those fell from 366 µs to 331, while the half with ZGC fell from 374 to 357.

## Beside 2a26d29

Other machines, one run each after 80 s of warm-up, eight minutes apart, and with the other work of that day included. Every answer was right. **In the first, two of these hosts lost half of their CPU and a third was full,** and such hosts set the p99.

| | node, µs | network, µs | stolen, µs | packets | of which bare | p50; p99, ms |
|---|---|---|---|---|---|---|
| with rides | 382 | 419 | 119 | 2.81 | 0.54 | 15; 158 |
| 2a26d29 | 422 | 517 | 193 | 4.73 | 0.90 | 22; 328 |

**Four cores do not meet their goals either.** Thirty such hosts, beside three of eight cores, had a p50 of 9 ms and a p99 of 37 just before a sale, and the gate's p99 was 20 at most. We wanted 20 and 10. That was one run, within a minute of the load's start, and two hosts were starved for a part of it.

## What is left

Of the 382 µs, the loop has 159, turns 79, calls 37, the collector 37, the log 33 and the store 26. Beside the turns, a loop spends about 20% in `send`, 13% going to sleep and waking, 10% in its tick and 7% in `recv`. The rest is flat.
A turn cost 63 to 77 µs in every variant with workers, so batches do not make it cheap. With 4 ms between bursts the sum is still 317. **We see no way to 200 by scheduling.** It needs less work in each of these parts.

Hardly any bare acknowledgments are on clients' connections (0.02). Even a busy link has one for every four packets. We think that Linux sends one whenever it has read two small packets without answering, and know of no option that stops that.

## Wrong guesses

- **That wake-ups between threads were the cost.** Taking away a third of the switches took 9% of the CPU.
- **That counting was free.** Our first run sampled with `ss` at a low priority. That took 270 µs for each write, the hosts fell out of step, and all variants looked alike. We threw it away.
