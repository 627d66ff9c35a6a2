# Beats: fewer wake-ups

## The problem

`holds` at 20,000 a second took 5.2 cores on three nodes, and a hold's own work is a small part of that. We counted
how often each kind of thread was scheduled: 5,000 to 11,000 times a second for each node's loop, log and HTTP
threads, and the owner's worker. Two thirds of the loop's time was in the kernel, most of it waking another thread
or being woken. "Batches grow with the load" was true, but only in that each thread filled whatever time it had.

The figures are single runs of 5 to 8 seconds on a 32-core virtual machine that ran nothing else. Compare only
within a table. Times are in milliseconds.

## Where to wait

A forwarded hold is handed on eleven times, and waiting at each would add up. But everything after the turn follows
the turn's rhythm. So there is one beat, at the workers: under load one of them gets up every 0.5 ms, runs what has
gathered, and hands the results back together. That is one append, one sync on each disk and one batch of answers.
Nobody has to wake a thread that naps. A beat only begins when work comes more often than that (`Pace`), so a quiet
node is as prompt as before.

That alone saved little, because the requests still came in one by one, through twelve HTTP threads.

| `holds`, 20,000 a second, not rehearsed | cores | p50 | writes for a sync |
|---|---|---|---|
| before | 5.23 | 1.43 | 7.8 |
| beat of 0.5, and four HTTP threads a node that nap | 5.00 | 1.69 | 11.1 |
| one HTTP thread | 4.51 | 2.05 | 11.2 |
| and direct I/O for the log | 4.17 | 2.05 | 11.1 |
| the same with a beat of 0.3 | 4.75 | 1.83 | 9.2 |
| the same with a beat of 0.75 | 3.95 | 2.48 | 15.7 |
| beat of 0.5, and the loops nap for 0.15 too | 4.51 | 2.14 | 11.5 |

One HTTP thread cannot carry a rush, so their number follows the load (`Crew`). A connection changes threads
between two requests. An idle node stands spread out, since a rush comes without warning.

**The HTTP threads' nap was a mistake, and went** (a shorter one [came back](overload.md)). In that table they also napped while they expected answers
(`da4bf16`). We compared it three more times, rehearsed; in the last two the machine's host withheld CPU.

| | p50 | p99 | cores |
|---|---|---|---|
| HTTP threads nap | 2.16; 2.48; 2.64 | 8.5; 10.4; 10.2 | 3.93; 4.83; 4.49 |
| they do not (kept) | 1.70; 1.94; 1.74 | 6.6; 9.8; 7.5 | 4.12; 4.80; 4.60 |
| no beats at all, but threads drawn together | 1.58 | 7.2 | 4.57 |

So the gain is about a fifth of the CPU, for a quarter of a millisecond at the median. The tail did not get better.

## Small hosts

In a fleet no object is hot, and there is nothing for the workers to gather. There it is the loop that is woken,
by sixteen links. So the loop naps too, for a millisecond divided by the host's cores: the fewer there are, the
dearer they are. Eight nodes that each believed they had two cores, at 1,333 writes a second each:

| | loop and log, % of a core | p50 | p99 | writes for a sync |
|---|---|---|---|---|
| before | 65 | 2.46 | 9.0 | 2.9 |
| direct I/O, and the durable mark waits for the next append | 61 | 2.40 | 7.3 | 2.6 |
| the loop naps for 0.5 (chosen) | 39 | 4.05 | 8.9 | 3.1 |
| for 1 | 31 | 6.43 | 11.3 | 4.7 |

## What it costs

- A busy node answers later by the difference in the medians above.
- A handler that blocks can hold up another object's turn, or its finished result, until the loop's next burst after
  0.75 ms. If the load stops at that very moment, that is the next tick, 10 ms on.
- A few clients that each wait for their answer can be quick enough to start a beat, and are then held to it. (One client no longer is: see [dedicated-workers.md](dedicated-workers.md).)

## Wrong guesses

- We put a wake-up at 10 µs for each side, and expected 2.7 cores. A follower's loop uses about 60 µs for each time that
  it is scheduled, half of it outside the kernel, where the same code is cheap at high rates. We think that its caches are cold.
- We had judged direct I/O by the time that a sync takes ([write-ahead-log.md](write-ahead-log.md)), and not by its CPU.
- We meant to write an HTTP parser. Netty's is a tenth of an HTTP thread's time, and the kernel is over half.
- Two HTTP threads looked enough for 100,000 holds a second. On a node that had not rehearsed they fell behind,
  and never caught up: 45,000 were answered. The most was then four. It is [now eight, and their nap has changed again](forwarding-calls-and-http-threads.md).

## At high rates

There the wake-ups are shared by a hundred requests, and the loop's profile is cache misses. It walked every output
twice to weigh it, which the worker now does once. It decoded and checked the same address for each forwarded
request, and copied each entry twice for each follower. Under Zipf a fifth of its time went on searching all timers for
stuck ones, though none was due.

We also let the workers' pace go by how often they were woken. Under Zipf they were too busy to sleep, which looked like
a lull, so the beat stopped just when it was needed. Now work that is found waiting counts too.

## What is left

These runs still had the HTTP threads' nap, and the host withheld about half a core. A last round, on a
starved host, gave nothing usable. Threads are the owner's, in % of a core.

| | p50 | p99 | turns | loop | draining the store |
|---|---|---|---|---|---|
| `holds`, 100,000 a second | 3.4 | 50 | 89 | 74 | 76 |
| the same over 10,000 shows | 4.4 | 21 | 101, on several threads | 93 | 75 |
| `rush`, 150,000 a second | 18 | 344 | 89 | 84 | 18 |
| `onsale`, 60,000 offered and 42,700 answered, no watchers | 1,892 | 7,373 | 85 | 76 | 48 |

No goal for headroom is met. On one show the turn fills its thread first, and the loop is close behind. At 20,000 a second,
we logged every delay over 2 ms. Most were tasks that waited for a loop which was running no long task, so probably for
a core. Slow writes to the log came next. Aeron's was 3.2 in the same round, at a quieter moment.
