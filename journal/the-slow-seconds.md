# The slow seconds of a calm sale

**Decision.** Threads that carry requests keep off a core that device interrupts fill. A busy node seldom trims its native heap. A rehearsal stores the cluster's format.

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
