# What undoes a rehearsal

**Decision.** A node touches its heap while it rehearses, and not before it starts. It drills a few branches that no throw-away cluster takes. On a very large host its compilers keep off the requests' cores.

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
- **The collector in the corner** (7293e8d9) was taken back untimed. Other programs may fill the corner, and a node cannot run without its collector.
- **A radix sort** of a message's seats (1d675f1d) took 756 and 1,371 µs for 20,000 changes, where the bit set took 852 and 1,959. The checkpoints in its six loops would eat most of that, so the plainer code stays.
- A fifth of a push is the kernel's zeroing of new pages. `sendfile` avoids that, but [lost before](what-a-crowd-costs.md#the-floor), and was not tried again.
