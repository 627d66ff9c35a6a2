# What undoes a rehearsal

**Decision.** A node touches its heap while it rehearses, and not before it starts. It drills a few branches that no throw-away cluster takes.
**The sale's p99 and its cores are no better for it,** and both goals are [still missed](#what-stands-in-the-way).

## The problem

A successor, the owner of a new date and [a fleet's new large owner](the-fleet-with-room.md) all begin slowly, while C2 takes two cores. We supposed that their show's thread runs code that has been thrown away.

## Wrong guess: that the show runs uncompiled code

We ran five nodes and a sale of 13,000 holds a second on 20 cores of a crowded machine, under async-profiler, which tells each frame's tier. The nodes had rehearsed only 35,000 requests, and the sale was behind throughout.

| the workers' CPU | C2's code, and what it calls | C1's | the interpreter | the kernel |
|---|---|---|---|---|
| the first owner, seconds 1 to 3 | 78% | 12% | 2% | 8% |
| its seconds 7 to 12 | 92% | 3% | 0% | 5% |
| the successor's first three seconds | 84% | 6% | 2% | 8% |

So even a badly rehearsed node loses only a tenth there. The successor's workers spent 18% on building the filter of request keys, and 7% on keys that it could not yet rule out.
What traps do cost is C2's own time: 1.5 to 2.2 cores for three seconds, beside the threads that are behind.

**A rehearsal's volume matters more than its script.** With three nodes that had each rehearsed 120,000 requests, the successor's compilers took 1.2 cores for one second. Its second second had a p99 of 31 ms, at 11,000 holds a second.
In a repeat with twice the steal they took 1.3 for two seconds, and the sale needed four.

## The traps

`-Xlog:deoptimization=debug,jit+compilation=debug` names each trap and the compiled method that it ends. With a full rehearsal a node met 85 to 120 in a sale's first 23 s, and a successor 80 in ten.
Most are at a site of their own. The JVM stops counting a method's branches once C2 has compiled it, so a branch that is taken once in 20,000 calls is a trap however long the rehearsal is. No flag turns off only that kind of guess.

Three causes ended the largest methods, on every node and in every run:

- **Netty's map of descriptors** has no collision below 4,096 sockets. The first ends the loop's whole path for reading, just as a sale or a successor dials. A drill now collides a small map of that class.
- **A call's URL** is compared with the application's, and only a rehearsal's differs. The drill asks for the real one too.
- **A slow watcher's progress** was reported by another class of promise, whose first use ended Netty's path for writing. The watcher's thread now looks the progress up, and the listener is gone.

Traps of those kinds fell from 79 to 8 on three nodes, in one run each, and all traps from 420 to 391. The 8 are in the loops' queues. Piling 1,100 tasks on a stalled loop did not remove them, and was not kept. No wait could be timed on that machine.

## A restart's heap

A restarted node spent 10 to 16 s in `-XX:+AlwaysPreTouch` before it ran any code, so its shards were a replica short for that long. It then copied the whole heap into [huge pages](huge-pages.md).
The kernel can make those from pages that were never touched. These are for 2 GB, in one run each:

| | until `main`, s | huge pages, s | CPU in all, s |
|---|---|---|---|
| touched first | 3.0 | 5.4 | 8.0 |
| **not touched** | 1.2 | 2.2 | 3.0 |

Where there are no huge pages, the node maps small ones at the same moment. A node with `--rehearsal 0s` touches nothing. A small host keeps the flag, since its heap grows and shrinks.

We did not lengthen a restarted node's rehearsal. Alone on its machine it gets its volume anyway, and beside a sale it would only disturb that for longer.

## Smaller things

- **A scrape of `/metrics`** listed all 20,000 descriptors to count them. At one a second that was 0.09 cores of the sale. The administrators' threads went from 0.13 cores to 0.04.
- **`send` in place of `write`** for a push skips the file system's layer, which had 0.09 cores of its own in the profile. It was not timed by itself.
- **Every node's compilers and collector in the corner** (7293e8d9) were both taken back. The collector went untimed: other programs may fill the corner, and a node cannot run without it.
  The compilers were there in the runs below, which show no gain. A restarted node's rehearsal fills the corner, and a nice compiler that waits there may hold a lock that the show's thread needs.
- **A radix sort** of a message's seats (1d675f1d) took 756 and 1,371 µs for 20,000 changes, where the bit set took 852 and 1,959. The checkpoints in its six loops would eat most of that, so the plainer code stays.
- A fifth of a push is the kernel's zeroing of new pages. `sendfile` avoids that, but [lost before](what-a-crowd-costs.md#the-floor), and was not tried again.

## On 32 quiet cores

6c57a7c0 and 6a3be668 ran in turn under the same generator, and every answer was right. The later also has that time's other changes. `bench/phases.py` in 6637fd67 made the runs. Waits are in ms, and steal in core-seconds.

| a sale's first 23 or 24 s | 6c57a7c0 | 6a3be668 |
|---|---|---|
| p99 | 60; 20; 11.8 | 67; 122; 11.8 |
| the p99 of its first second | 139; 22; 40 | 130; 244; 27 |
| the servers' cores | 13.3; 13.4; 12.7 | 13.7; 13.6; 12.8 |
| of which C2's, in seconds 2 to 5 | 1.4; 1.2; 1.2 | 1.4; 1.6; 0.9 |
| steal | 6; 4; 1 | 3; 46; 1 |

One whole minute of 6a3be668 had a p99 of 10.3, a worst second of 28, a gate's p99 of 5, and 12.8 cores, with a steal of 6.

Its three shorter sales went on to `--at 24s:kill-owner:3s`. The p99 was 840 to 940 for two seconds, and within 100 again 2, 1 and 0 s after the restart began.
But **the second relapsed,** with eight seconds of 114 to 193, under a steal of 101 in all. Each came while the restarted node rehearsed. The first had one such second, and the third none over 70.
That is probably also the run that [did not come back](the-slow-seconds.md#all-the-changes-together).

## What stands in the way

| in the quietest of those runs, seconds 6 to 22 | cores | |
|---|---|---|
| loops and HTTP threads | 3.6 | the owner's loop is 82% busy, two fifths of that in the kernel |
| pushes; their encoding | 2.2; 0.8 | 100,000 pushes a second, nine tenths in the kernel |
| workers | 1.9 | the show's thread works for 0.7 to 0.8, and spins for the rest |
| calls | 1.1 | |
| log | 0.9 | 1,800 syncs a second on the owner, of 0.47 ms |
| store | 0.9 | |
| C2; the collector | 0.7; 0.2 | |

- **The slowest 1% wait mostly for the show's thread.** On the owner, the mailbox has a median of 0.15 ms and a p99 of 7.5, and the gate 2 and 5. At 35 µs a grant that thread is three quarters full, so any hiccup makes a queue.
- **The first four seconds** have 0.6 to 13% of all turns waiting over 10 ms, against under 0.1% later. The other shows and the gate are then slow too. We have no profile of them on a quiet host. Nodes had rehearsed 75,000 to 110,000 requests, short of the 120,000 that they want.
- **C2 still takes 0.7 cores** in those later seconds, which is about what the goal of 12 lacks. In our traces three quarters of its compilations were of methods that it had never compiled, so a longer rehearsal would move that, and no drill.
- **A rehearsal beside the sale** plays only 10,000 to 20,000 requests in its 15 s. We do not know whether it disturbs the sale through the disk, the memory or the host's cores. A probe of syncs beside one was spoilt by other work.
  Untried: throw-away nodes that never sync, and no overtime for a node that gets so little done.
- **A move to another date** was run only at 11,000 holds a second, on a crowded machine. In three moves the new owner's compilers took at most 0.7 cores, and no second was over 260.
