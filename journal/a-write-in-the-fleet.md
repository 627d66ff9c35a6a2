# A write in the fleet

**Decision.** On a busy node a message hurries no entry, idle links ping a third as often, and a full host of two cores lingers for up to 2 ms.
**That takes a third off the packets and two fifths off the context switches, but only 5% off the CPU.** We wanted half of the CPU and 2.5 packets, and have neither.

## The problem

A fleet's host takes 1,333 writes a second, on 16 shards, and no object is hot. At 7a7a7a1 a write cost 350 µs of the nodes' CPU and 5.3 packets, and the network's tunnel took 450 µs more.

## The question for separate machines

Five nodes on one machine have four links each, so their writes share packets that a fleet's cannot, and loopback has no tunnel. **With 29 links and real packets, which linger gives the least CPU within a p99 of 50 ms, and what does each other lever gain?**
Earlier comparisons there drowned in a drift of 17%, so the variants take turns within one run.

## Before and after

These are 30 two-core machines in three zones, with 200,000 shows and 40,000 writes a second, after 90 s of warm-up. Buyers go to any node. Each is one run, on the same machines within 40 minutes, and every answer was right.
The network is all else that ran on those cores: the tunnel and the kernel's work for it. Microseconds leave out the compilers.

| for one write | node, µs | network, µs | stolen, µs | packets | of which bare acknowledgments | switches | p50; p99, ms |
|---|---|---|---|---|---|---|---|
| 2a26d29 | 400 | 566 | 119 | 5.08 | 0.95 | 8.5 | 16; 94 |
| a linger that reaches 2 ms with 26 requests in hand | 347 | 417 | 113 | 3.11 | 0.57 | 3.8 | 20; 75 |
| **with a hundred (chosen)** | 379 | 435 | 119 | 3.29 | 0.63 | 5.0 | 15; 87 |

The p99s are of whole runs, and counting disturbed them: in the last, most seconds had 45 to 75, and the five in which we began to count had 100 to 250. The gate's p99 was 20 to 50 ms. So 50 ms for buyers is missed too, except when the hosts withhold little (below).

System calls and syncs were counted only on one machine, on five busy nodes with the first compiler: 11.4 and 0.59 for a write at 2a26d29, and 11.9 and 0.62 now. There the old nodes batch as well as the new.

## Each lever by itself

Each variant had four turns of four seconds, in a drawn order. 00c68e26 has the code. Waits are the medians of single seconds. CPU varies by about 20 µs between variants that cannot differ.

| | node, µs | network, µs | packets | switches | p50; p99 | kept |
|---|---|---|---|---|---|---|
| tickets hurry their entries, as before | 411 | 526 | 4.02 | 6.9 | 13.8; 46 | |
| **they do not** | 406 | 565 | 3.46 | 6.5 | 11.7; 39 | yes |
| and a linger of 1 ms, not 0.5 | 425 | 505 | 3.34 | 6.3 | 13.9; 45 | |
| of 2 ms | 362 | 416 | 3.16 | 4.3 | 20.1; 55 | on a full host |
| 2 ms between reads of sockets, while turns and syncs still wake the loop | 399 | 552 | 3.39 | 5.9 | 16.7; 39 | |
| the same with 4 ms | 371 | 416 | 3.15 | 4.7 | 23.4; 49 | |
| 1 ms, and heartbeats wait for other traffic, which everything waits 40 ms for | 374 | 437 | 3.25 | 5.1 | 13.9; 48 | |
| 1 ms, the calls' thread lingers 5 ms, and its answers wake no worker | 383 | 446 | 3.30 | 4.9 | 14.4; 48 | |
| 1 ms, and a fold every 100 ms | 402 | 445 | 3.37 | 5.4 | 14.6; 51 | |
| 1 ms, and a leisure of 80 ms | 378 | 440 | 3.34 | 5.1 | 14.9; 45 | |
| 1 ms, and Reno for BBR | 392 | 562 | 3.38 | 5.4 | 14.0; 44 | |

The five last rows all share 1 ms, so its own row was probably unlucky. Heartbeats that ride save 0.1 packets, and would make an owner's silence 40 ms less certain, so they stay as they were.

A second run had four neighbours for each host, not sixteen. Its hosts withheld a third as much, so compare its counts and not its waits.

| four neighbours | node, µs | network, µs | packets | switches | p50; p99 |
|---|---|---|---|---|---|
| nothing else | 401 | 623 | 3.18 | 7.0 | 7.8; 28 |
| 1 ms, heartbeats and calls as above | 348 | 542 | 2.95 | 5.0 | 10.6; 29 |
| 2 ms, and every lever | 307 | 466 | 2.65 | 3.7 | 15.7; 29 |

**Sixteen neighbours stay.** Four save 8% of the packets, and no CPU that we could see. Repair time is no objection, since a lost host's 48 replicas were made anew in four seconds, and four owners would take perhaps four times that.
But a dead host's shards would add a quarter to four hosts and not a twelfth to twelve, and a hot show's neighbours would have nowhere to go.

## Why the CPU does not fall

The profile of a two-core host is flat. Context switches and interrupts are a fifth of it, and no Java method has 1%. A turn takes 60 to 80 µs there, several times what it takes on a hot show.
We think that its caches are cold, since two cores are shared with a tunnel that runs for every packet. These machines have no counters to prove that. On one machine the loop's time was 20% `send`, 19% `epoll_wait`, 10% its tick, 7% waking other threads and 5% `recv`.

A paid hold needs six packets that nothing can ride on in a mesh: forward, answer, append, acknowledgment, reply and charge. With half a ticket it is 2.5 writes, so 2.4 is the floor for buyers who go to any node, before tickets and TCP's own acknowledgments.
Only clients that go to owners, or waits that merge packets, get below it. Larger hosts remain the best lever that we have measured: eight of eight cores took 285 µs at 7a7a7a1.

## Idle links

A link that had sent nothing for 250 ms pinged. Among 300 nodes most links carry three or four frames a second, which by arithmetic makes 500 pings a second for each node. Now it is 750 ms, and about 60. Thirty hosts cannot show that, so it is not measured.

## Losing a host

One of the 30 was destroyed at full load, with the linger that reaches 2 ms at 26.

| | |
|---|---|
| the longest wait in the two seconds of the takeovers | 0.8 s |
| requests that had been sent to that host | 2.1 s, their own time-out |
| full strength | 4 to 5 s after the grace period |
| the p99 before; until full strength; afterwards | 75; 70; 74 ms |
| the worst second of the repair | 133 ms |

## Wrong guesses

- **That fewer syncs would show in the CPU.** Tickets had a seventh of the packets, and taking those away left the node's time as it was.
- **That the new engine had halved a write.** It made a hot object cheap. Its cold turn costs what the old one did.
- **That one machine could choose the linger.** There 2 ms halved the packets, since four links carry all of a node's traffic. Among 30 it took a tenth.
