# The slow seconds of a calm sale

**Decision.** Threads that carry requests keep off a core that device interrupts fill. A busy node seldom trims its native heap. A rehearsal stores the cluster's format.
Where sixteen cores are left beside the corner, requests keep to those, and a node that warms up beside a serving cluster keeps to the corner.

## The problem

A typical second of the sale had a p99 of 6 to 12 ms. The whole run's was 100 or more, set by its first seconds and by a few later ones.
In those the hot show alone fell behind for 0.2 to 1.5 s, with no long turn, sync or collection. [Three](tracing-the-tails.md#what-it-showed) [earlier](an-ordinary-second.md#the-bad-seconds) [attempts](huge-pages.md) had not found why.

## Method

We ran `bench sale --duration 22s` on 32 EPYC cores under `perf record`, with samples of the CPU, every context switch, and the wake-ups of loops, turns and logs.
The nodes had `-XX:+PreserveFramePointer` and logged collections, safepoints and traps by the same clock. Unlike a Java profiler, that shows the kernel's frames, and the core of each sample.
Traced runs were ended before their audits. Times are in ms.

## What it showed

**The disk's core.** The virtual disk has one queue, so core 31 ends every write and sync of all five nodes. A third of that core's samples are in those interrupts, and the exits to the host are not counted.
The scheduler still moves the show's thread there now and then, and leaves it for 100 to 200 ms. The thread needs two thirds of a core, so it falls behind.

| run | the show's thread was on core 31 at | that second's p99 | the other shows' |
|---|---|---|---|
| 1 | 1.6 to 1.8 s | 116 | 50 |
| 1 | 2.9 s | 39 | 18 |
| 2 | 0.4 and 0.8 to 0.9 s | 58 | 40 |
| 2 | 11.1 to 11.2 s | 90 | 10 |

Two shorter visits, of about 50 ms, cost nothing that we could see. A loop sat there about once a second.

**Trims.** Each node [trimmed its native heap](memory-outside-the-heap.md) every 5 or 10 s, since its caches were still filling. A trim takes 20 to 80 ms, and holds one arena's lock after another.
Three times the owner's loop or the show's thread waited 8 to 13 ms for one. The one other slow second of those runs, with 58, had trims on two nodes.
A node that uses over half a core may now first grow by an eighth of its Java heap.

**The format.** The throw-away nodes had new folders, and so wrote the oldest format, 6. A new cluster writes 8, and its first requests threw the compiled code away.
With no profiler, the first three seconds had 147, 326 and 243 before, and 104, 49 and 36 after, in one run each.

**Wrong guess: nice compilers.** We had thought that the show's thread waits for locks that they hold. It does wait for the compile queue's, for 7 or 8 ms, but only in the first second, and a loop waited as long with no thread nice.

**The collector.** No safepoint took over 3 ms, and no allocation stalled.

## The three fixes together

These and all later runs had 32 quiet cores of a slower EPYC, with the two builds in turn, and no profiler. They were ended before their audits. `bench/switches.py` in 2c2cffae made them.

| | p99 of seconds 1 and 2 | the worst of seconds 3 to 13 |
|---|---|---|
| before (4c11e297) | 41, 140; 26, 87; 185, 225 | 75; 24; 14 |
| after (af5a5b3f) | 28, 8; 18, 9; 20, 12 | 12; 14; 155 |

They were not timed apart there. We do not know the cause of the 155.

## Priorities and cores

In the traces a loop waited over a millisecond for its core about ten times a second, while two fifths of the machine were idle. What ran instead was another loop, a turn, a feed or the calls.
A script changed the settings of the requests' threads every two seconds, in a drawn order, in three sales of 100 s.

| | the median second's p99 |
|---|---|
| any core | 6.7; 11.8; 8.5 |
| not the disk's core | 12.2; 7.3; 7.8 |
| **nor the corner** | 6.2; 6.1; 8.1 |
| not the disk's core, and nice -15 | 6.6; 9.7; 7.2 |
| not the disk's core, and the show's thread pinned | 6.4; 7.2; 6.7 |
| not the disk's core, and real-time loops, logs and show | 178; 244; 138 |

Real-time threads starved the generator, whose own lag rose to 30 to 60. Their backlog also spoilt the next seconds, so the other rows are noisy, and only hint at a gain.
A negative nice value needs a privilege, and gained nothing clear. Pinning needs the processes of a machine to agree on cores.

## A node that restarts

A restarted node rehearses for 15 s, and took up to ten cores from the others on its machine, although it is nice. We first thought of slowing its rehearsal, or of the idle scheduling class.
The first leaves it cold. In the second a starved thread holds up safepoints, and so the real replica in the same process. With requests out of the corner, confining the rehearsal and the compilers to it is enough.
A new cluster's nodes all start together and nobody waits, so they use every core.

Sales at the full rate, with `--at 26s:kill-follower:3s`. The node rehearsed from about second 38 to 53.

| | worst second meanwhile | seconds over 100 | requests rehearsed | steal, core-seconds |
|---|---|---|---|---|
| before (2dc870d4) | 1,925; 328; 197 | 12; 9; 5 | 32,000; 37,000; 53,000 | 57; 3; 5 |
| after | 91; 70; 45 | 0; 0; 0 | 22,000; 21,000; 41,000 | 28; 9; 2 |

The price is a colder node. Its first clients gave the sale one second of 31 to 51, against 34 to 80 before. A longer rehearsal would make clients wait for longer when a whole cluster restarts, so we kept its length.

The same commit has the rehearsal run out of sockets for a moment. A sale's owner does that within 50 ms, and met about ten traps there. The first seconds were no better for it: 29, 27 and 75, against 46, 23 and 30.

## The third second

Seconds 3 and 4 often had a p99 of 14 to 30. The balancer then hands its first shards over, and every node's loop met up to ten traps in the code that reads and writes links.
The rehearsal has handovers too, but its coordinator answered at once. A real one is often slower than a peer, so a voter asks the others to read its note (D11), with two kinds of message that no compiled code had seen.
One throw-away node now hears from its coordinator 80 ms late. On three nodes and five cores, the traps in the links' codec and the replicas fell from over 20 to 3, in one run each. Those three were for a note with content, which it now has too. This was not timed by itself.

## Left

- A successor still meets about ten traps on the show's thread in its first two seconds, in the filters and the read-ahead of tables that it did not fill itself. [Rehearsing a large takeover](faults-at-the-full-rate.md) did not remove them before.
- Slow watchers fill their sockets after eight seconds, which costs each node about 20 traps in Netty's writes. We saw no clear cost to buyers.

## All the changes together

The default sale on 32 quiet cores, and the same with its owner killed at second 8. 700c1f59 and d0de95a4 ran in turn, three times each, and every answer was right. The later has the young timers, credits and calls' room too. The roofline was not run beside them.

| | 700c1f59 | d0de95a4 |
|---|---|---|
| calm: buyers' p99, ms | 430; 115; 36 | 30.0; 12.2; 9.4 |
| its worst second, ms | 578; 293; 78 | 64; 63; 33 |
| its charges'; watchers' p99, ms | 479, 216, 169; 750, 553, 545 | 184, 127, 104; 541, 541, 537 |
| its servers' cores | 13.2; 13.2; 12.9 | 12.7; 12.6; 12.3 |
| its steal, s | 76; 26; 6 | 110; 8; 2 |
| killed: within 100 ms again after | never, three times | 3 s; never; 0 s |
| its p99, ms | 18,874; 5,145; 2,851 | 553; 651; 363 |
| its steal, s | 42; 23; 1 | 9; 47; 3 |

So the goal of 10 ms was met once in three runs, and that of 5 s twice. The run that did not come back is unexplained.

A case that makes 720,000 objects with sleeping timers had managed only 1,500 a second. Its eight connections pipelined their changes, which run one at a time. With 128 connections it passed once, in 233 s of its 240.
