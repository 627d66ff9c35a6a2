# Beside the hot turn: priorities and collectors

All runs are `onsale` with 50,000 watchers on a 32-core virtual machine that ran nothing else, and last 16 to
24 seconds. That is too short for a steady p99: one bad fifth of a second sets it. Times are in milliseconds.

## Who gets the core

A third of the cores or more were idle, and yet the gate's wait had a p99 of 5. A small C program showed a
reason. A thread that wakes on the core of a nicer one still waits, for up to 5 ms, and `SCHED_BATCH` is no
better. It takes the core within 0.1 ms if the other has `SCHED_IDLE`, or has asked for a time slice of 10 ms.
The long slice looked ideal, since it cannot starve anyone. We built it, in 7f046a5.

| feeds, store and the benchmark's watchers | buyers' p50 | buyers' p99 | gate p99 | other shows' p99 |
|---|---|---|---|---|
| nice | 3.7 | 16.0 | 5 | 11.5 |
| and long slices, for the JVM's own threads too | 2.9; 3.4 | 40.2; 45.3 | 4; 5 | 8.4; 9.9 |
| long slices, but not for the JVM's | 3.1 | 67.6 | 4 | 8.7 |
| `SCHED_IDLE`, and long slices for the JVM's | 2.9 | 29.2 | 4 | 7.3 |

**Wrong guess: waking sooner would shorten the tail.** It shortened everything but the hot show's tail, which is
what counts. So the threads are only nice. `SCHED_IDLE` would also starve watchers on a full host.

## What the tail is

We timed the hot show's turns in windows of 100 ms. In the bad ones the thread never stalled: it had its core
for nearly all of the window, but took about 27 µs for a turn, where the next window took 12. At 40,000 turns a
second that is overload. It happens with any priorities, and more often with long slices.

**The cause is not known.** It is not deoptimization: the owner's log showed none in the turn's code. ZGC's
young collections last about as long, 100 ms in every second, but halving them did not help, and the other
collectors had such seconds too. That leaves the processor: a busy neighbour on the same physical core, or
a turn far from the loop's cache. Pinning the two was not tried. A cheaper turn would help whatever the cause.

## Collectors

One run each, with long slices, so they show only that no collector removes the tail.

| | buyers' p50 | p99 | worst pause seen | largest node, MB |
|---|---|---|---|---|
| ZGC | 3.4 | 45 | 10 | 1,801 |
| ZGC, compact headers | 2.7 | 60 | 5 | 1,772 |
| ZGC, always four threads | 3.2 | 154 | 5 | 1,799 |
| G1 with a 5 ms goal, huge pages | 3.0 | 35 | 26 | 1,953 |
| Shenandoah, huge pages | 2.7 | 49 | 18 | 2,609 |
| Shenandoah, generational, huge pages | 3.2 | 410 | not read | 2,754 |

Without long slices, four threads gave 29, against 16. ZGC stays as it was: G1's pauses delayed all shows (their
p99 was 16, not 9 or 10), and Shenandoah does not fit in 2 GB. This still wants three long runs of each.

The same logs showed every node stopping for 3 to 19 ms at many of the scrapes of its metrics, because the library's
metrics for threads look for deadlocks. Those metrics are gone.
