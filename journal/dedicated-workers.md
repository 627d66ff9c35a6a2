# A thread for a hot object, and the hand-offs around it

**Decision.** Each of a node's hottest objects, two with the usual heap, gets a worker to itself, whose batches go straight to the loop. The beat stays at
half a millisecond, the log keeps its own thread, and nothing spins. Spare log segments are written in small pieces.

Runs are `holds` at 20,000 a second on three nodes of one 32-core virtual machine, which was also running builds. Trust the CPU figures more than the times, which are in milliseconds.

## Dedicated workers

Any of eight threads took any object, so the hot show changed cores from beat to beat, and queued behind cold objects that read from the store. The shared
pool also runs background reads for busy objects, and we saw such tasks take up to 41 ms.

An object that runs 1,000 turns a second now leases a pool of one thread (`DedicatedWorker`), and keeps it until it has been idle for two seconds, or one twice as hot wants it. Being a pool,
it needs no watchdog of its own. Heat is counted in turns and not in time, or a handler that sleeps would displace the show. A node has one for every 512 MB of heap beyond what its shared
workers need, so 2 GB gives a large host two, and a small heap none.

In `holds`, which has no other objects, this changed neither the turns' CPU (0.26 cores) nor the median (1.5). In a sale the show's work did gather on one thread: the busiest worker went from
0.11 of a core to 0.44. The sales ran on a machine that was too full for their times to mean anything, so **the gain in latency is not measured**.

**A lone client was held to the beat.** `Pace` goes by the gaps between wake-ups, so one client with round trips of under 0.25 ms started a beat, and then kept it going.
A dedicated worker goes by its object's rate instead, and naps only above 10,000 turns a second. The new test in `WorkersTest` failed at the nineteenth request before that.

## Hand-offs

A forwarded hold is handed on ten times. It goes from an HTTP thread to its node's loop, the owner's loop, the worker, the owner's loop, a follower's loop, its log, its loop,
the owner's loop, the first node's loop and the HTTP thread.
At this rate the three nodes' threads were scheduled 57,000 times a second. Most of a loop's time was in the kernel, waking another thread or being woken.

We changed one setting every four seconds within one run. CPU is that of the loops, HTTP threads, logs and workers together. Every setting had a p99 of 4.5 to 14, set by the disk.

| | p50 | cores |
|---|---|---|
| a beat of 0.5 (kept); three times | 1.50; 1.54; 1.40 | 2.67; 2.59; 2.24 |
| no beat | 1.26 | 2.94 |
| a beat of 0.25 | 1.30 | 2.87 |
| a beat of 0.75 | 1.58 | 2.50 |
| HTTP threads nap for 0.5 unless an answer comes | 1.69 | 2.39 |
| that, and no beat for the turns | 1.65 | 2.69 |
| the loop writes and syncs the log itself (d4f81d7) | 2.30 | 2.13 |
| the loop spins for 30 µs before it sleeps (314e9c3) | 1.44 | 3.11 |

A loop that syncs saves the most CPU, but every request and acknowledgment then waits behind the disk, and a stalled disk would stop reads too. Spinning buys nothing
for half a core. Running turns on the loop had lost before ([three-other-designs.md](three-other-designs.md)). We did not try serving HTTP on the node's loop, which would remove two hand-offs.

With the HTTP threads' nap as it now stands, the three nodes used 2.8 cores in all. That was at a load of over 100, which makes batches larger, so a quiet machine will show more.

## The tail is the disk

We logged every wait of over 1 ms, in a run with a p99 of 3.9 while the machine was fairly quiet. In 13 s there were 543 such syncs, against 36 waits for a loop and 4 for the hot worker.
The three nodes' syncs stalled together, for 2 to 6 ms, about five times a second.

More or larger syncs cost little. One writer's sync of 4 KB took 0.11, and five writers' of 16 KB, on the beat, 0.28. `O_DSYNC` was no better than a write and `fdatasync`.

One source of stalls is our own. Until its first checkpoint a log grows by new files of 2 MB, and replicas make theirs at the same moment. Beside a writer that synced every 0.5 ms, making
one file in one go gave a slowest sync of 1.4 at the median. In pieces of 64 KB, each synced, it gave 0.5, but took 14 ms and not 8. Pieces of direct I/O gave 0.7 to 0.9.
So spares are made in pieces while at least half of them are left. In the cluster we could not see the difference beneath other programs' writes, and **we had guessed wrongly that this was most of the stalls**.
