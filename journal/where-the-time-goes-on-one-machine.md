# Where the time goes on one machine

**A calm sale waits mostly for its gate. A double sale waits for the show's thread, and for nothing else.** That thread takes 25 µs a hold on this host's slow cores, where 40,000 a second need well under 25.
[The goals](../docs/performance.md#one-shows-limit) of 25 ms and of 11 µs are still missed. [Another entry](where-the-time-goes.md) has the same for a fleet.

    bench/stages.py --duration 30s --provider-protocol http
    bench/stages.py --duration 30s --rate 40000 --watchers 0 --provider-protocol h2c

Five nodes and their load shared 32 virtual EPYC cores that ran nothing else. Each column is one run, with about a core-second of steal or less, and every answer right. Times are in ms.

| | calm, c7fb188e | double before, 9c86b7a6 | double after, c7fb188e |
|---|---|---|---|
| granted a second | 20,012 | 39,384 | 39,292 |
| **a buyer's wait: p50; p99** | **2.5; 10.5** | **270; 696** | **138; 631** |
| the limit: p50; p99 | 1.5; 4 to 8 | the same | the same |
| in the generator, for a connection: p50; p99 | 0.09; 0.6 | 108; 528 | 0.17; 461 |
| in the mailbox: p50; p90; p99 | 0.15; 1.5; 4 | 250; 250; 500 | 100; 250; 250 |
| at the gate: p50; p90; p99 | 1.5; 2.5; 5 | 2; 3; 10 | 2; 3; 5 |
| one sync, on average | 0.43 | 0.49 | 0.48 |
| the show's thread for a hold, µs; its limit | 32.6; 4 | 24.9; 4 | 24.9; 4 |
| the core's probe, µs: 0.9 is fast | 1.52 | 1.33 | 1.83 |
| the show's thread, %: computing; waiting for requests | 65; 35 | 99; 0 | 99; 0 |
| the owner's loop, %: computing; sending; waiting for a core; idle | 48; 34; 1; 17 | 44; 22; 3; 31 | 49; 21; 1; 29 |
| the busiest thread of calls, the same | 18; 15; 4; 63 | 32; 14; 4; 50 | 32; 14; 4; 50 |
| the log's thread: % of its time in a sync; MB a second | 84; 21 | 79; 37 | 79; 37 |
| the store's thread, % computing | 13 | 21 | 21 |
| all servers' cores; their limit | 12.7; 7.9 | 13.2 | 12.9 |

*The limit* is what a server reached that was written for this sale alone, with three synced copies, on such a host on another day. It carried 60,000 a second. No design can answer in less than one sync and four crossings of loopback.
*Sending* is the thread's time in the kernel. The mailbox's and the gate's figures are the upper bounds of the owner's histograms, over all its turns, and the mailbox's include the provider's answers, which stand back on purpose.
Forwarding and HTTP are not timed apart: they are what is left of the calm median, about 0.8 ms.

## Why the slowest were slow

- **Calm.** Four seconds of thirty had a p99 over 8: the first three, with 29, 15 and 18, and the 26th, with 25. In the first three the other shows were slow too, and we take that for code that was still being compiled.
  In the 26th only the hot show was, and its gate was not, so its own thread stood still for a moment. We did not find why.
- **Double.** The slowest requests are simply the last: the thread is full in every second, so the queue grows. The other shows' p99 stays near 10, and the gate's at 5.

## All six double sales, in turn

| | granted | p99 | µs a hold | probe | steal, s |
|---|---|---|---|---|---|
| 9c86b7a6 | 37,111; 31,779; 39,384 | 2,720; 22,413; 696 | 26.4; 30.9; 24.9 | 1.36; 1.48; 1.33 | 54; 156; 0.5 |
| c7fb188e | 38,158; 38,200; 39,292 | 1,499; 2,015; 631 | 25.7; 25.6; 24.9 | 1.50; 1.46; 1.83 | 60; 47; 0.8 |

In the worst, 414 buyers gave up. The other five had every answer right. The later build has [a second stage](a-second-stage.md) and [fetches ahead](fetching-ahead.md), which finer meters put at about a sixth together.
**These runs do not confirm that much.** The later build mostly met slower cores, and cost the same or less on them, but its median lies within the earlier one's range.

## What stands in the way

The show's thread is the only one that is full, and no part of it is large. These are shares of a profile of an overloaded sale, before the look-ahead, on a crowded machine.

| | share |
|---|---|
| committing a turn to the tables, the section and the batch | 16% |
| reading and writing JSON | 7% |
| the request's key, with reads of the store for repeats | 10% |
| finding the hold again | 5% |
| seats and the feed, with 5% that the profiler puts on neighbouring lines | 12% |
| setting and cancelling the timer | 6% |
| the mailbox and admission | 6% |
| reads and listings | 6% |
| tickets | 5% |

1. **Memory is far away.** A miss takes 330 ns, which is 2% of a hold. Those in the runtime now mostly overlap. Those in the application's own memory cannot.
2. **The collector's barriers** are about a sixth: the engine alone is that much faster under the Parallel collector.
3. **Little can leave the turn safely,** and handing that to another core costs more than it saves.
4. **The host halves a core's speed** for seconds on end, so the design must fit twice over. 25 ms on this host needs about 18 µs a hold on a slow core, a quarter less than now.

We see no further step of over 5% within one thread. What could give more is a new format in which a timer and its call are one record, or a show that is several objects.
