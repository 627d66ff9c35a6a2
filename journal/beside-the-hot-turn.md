# Beside the hot turn: slow moments, cores and collectors

Runs are `onsale` with 50,000 watchers on a 32-core virtual machine (AMD EPYC) that ran nothing else, unless another is named.
Times are in milliseconds. The buyers' tail had two parts. An ordinary second had a p99 of 11 or 12, for all shows. And now and
then a second had 40 to 190, for the hot show alone.

## The bad seconds

We timed the hot show's turns in windows of 100 ms. In the bad ones the thread never stalled: it had its core
for nearly all of the window, but took about 27 µs for a turn, where the next window took 12. At 40,000 turns a
second that is overload.

**Wrong guesses: deoptimization, and then the collector**, whose young cycles last about as long. The owner's log showed none of the first,
halving the cycles did not help, and other collectors had such seconds too.

What we should have tried first was a loop of additions, in C, on the idle machine (this one an Intel Xeon). Alone it did 369 units of work in each
50 ms. Of twelve at once, some did 369, one about 250, and two exactly 184, in step with each other, for nearly four seconds. So the host
puts two virtual cores on one physical core when it likes, and the guest is told of no such pairs. Pinning cannot help: two loops pinned
to any of twelve pairs of cores ran at nearly full speed. We did not repeat this on the AMD machine, but the factor is the same.

**So any thread may run at half speed for a while, and the design must allow for it.** A turn that cost half as much would do, but its profile is flat
([the-hot-turn.md](the-hot-turn.md)). Instead we used the fact that half of a show's turns are the provider's answers, for which no buyer waits.
They used to go *before* requests. Now they let requests pass for up to 200 ms (1d96f0b), and catch up when the speed is back.
A show that is shedding keeps the old order, or it would grant holds faster than they are paid for.

| Intel, 40,000 holds a second, no watchers, one run each | p99 of the run | seconds with a p99 over 10 |
|---|---|---|
| answers first (under the profiler for 4 of its 12 s) | 158 | 9 of 12 |
| requests first | 31 | 2 of 14, both stalls at the gate |

The cost is that a seat may be shown as sold up to 200 ms later, and only while the show's thread is full.

**A bug came with it, which a reader found and no check did.** At first timers stood back too. But an object's timers are posted 256 at a time, and each batch
waited anew. So behind a standing queue only 1,280 could fire in a second, and holds would have expired far more than a second late. Retries of parked messages
had the same flaw. Now only a call's answer can wait, and anything else that is owed hurries the answers ahead of it (`MailboxTest`).
`PaceStoriesTest` now has 4,000 holds fall due behind 300 tireless readers. With the fix undone, 2,702 were still held a second after the last was due.
Its older rush did not notice, since its mailbox was mostly empty.

## The ordinary seconds

A third of the cores or more were idle, and yet the gate's wait had a p99 of 5. A small C program showed a
reason. A thread that wakes on the core of a nicer one still waits, for up to 5 ms. (We think that it is put there because
the kernel takes a halted virtual core for one that the host has withheld.) It takes the core within 0.1 ms if the other has
`SCHED_IDLE`, or a longer time slice than its own.

We first tried those two in separate short runs (7f046a5), and dropped both, because the hot show's p99 got worse: 29 to 68, against 16.
**That was a wrong reading.** It was the bad seconds that set those figures, and they hid a real gain. This time we changed the threads' settings
every four seconds within a run, in random order, and took the median second of each setting. The ranges are over the runs.

| feeds and store, six runs at a532462 | buyers' p99 | other shows' p99 |
|---|---|---|
| nice | 10.2 to 12.4 | 9.6 to 11.7 |
| and on 16 of the cores | 9.3 to 12.8 | 8.4 to 9.9 |
| and the request threads on the other 16 | 8.2 to 10.5 | 8.3 to 10.3 |
| on 10 of the cores | 8.4 to 9.6, and one 16.2 | 7.2 to 8.1 |
| `SCHED_IDLE` | 12.3 to 33.5 | 6.8 to 8.3 |

| three runs at 16e3769, where requests go first | buyers' p99 | other shows' p99 |
|---|---|---|
| feeds on 12 of the cores | 8.0; 9.4; 8.4 | 8.4; 9.6; 9.1 |
| the store there too | 7.8; 9.5; 8.5 | 8.9; 9.6; 8.4 |
| only the feeds there, and slices of 0.2 ms for the request threads | 6.6; 11.2; 7.0 | 7.6; 10.3; 7.6 |
| **all three** (f0b6418) | **6.5; 7.5; 7.1** | **6.8; 7.6; 6.4** |

A short slice for our own threads also cuts in on the compiler, the collector and other programs, which a long one for the feeds did not.
The price of the corner is that bulk work cannot use more than three eighths of a large host. That is four cores or more, as many as a node has
threads for its feeds, but several nodes on one machine share it. `SCHED_IDLE` would starve watchers on a full host.

Requests first and the feeds' corner together, against the commit before, in turn, 30 s each: the p99 went from 15.2, 88.6 and 11.8 to 9.5, 9.0 and 9.0,
and the p99.9 from 39, 114 and 17 to 13.3, 12.4 and 12.5.

## What is left

In runs of 42 s on a calm host, the final settings gave a p99 of 6.2 to 6.9, against 9.0 to 9.5 with the feeds' corner alone. They cost about a core more, in all, and the owner's
loop went from 68% of a core to 78%. (Other commits lie between the two, among them the HTTP threads' nap.)

**Five-minute runs on a busier host still missed**, with a p99 of 18 to 33 and single seconds of up to 442 ([performance.md](the-first-engines-figures.md#five-minutes-at-peak)). So 200 ms of patience is not always enough,
and we had judged it by runs that were too short to show that. We then sampled the owner's threads in each second, but the host had calmed down. In the two seconds over 30 that we caught, the collector
had done twice its usual work, the turns had waited no longer than usual for a core, and no allocation had stalled. Next we would sample a bad run in that way, with and without the corner, which could delay the folds.

## Collectors

The three runs of the last table alternated with three under G1, which went through the same changes of settings.

| | buyers' p99 | p99.9 | largest node, MB |
|---|---|---|---|
| **ZGC** | 7.6; 11.1; 8.0 | 10.7; 16.8; 11.5 | 1,808; 1,902; 1,831 |
| G1 with a 5 ms goal, huge pages | 32.3; 15.7; 15.1 | 82.9; 26.5; 23.2 | 2,099; 2,003; 2,048 |

Shenandoah had single runs, earlier, and does not fit in 2 GB: 2,609 MB, and 2,754 as a generational collector. Nor did ZGC gain from compact headers, or from
always using four threads. Those runs' logs showed every node stopping for 3 to 19 ms at many scrapes of its metrics, because the library's
metrics for threads look for deadlocks. Those metrics are gone.

## Memory that grew

A node grew by 200 to 300 MB in its first minutes at peak. The JVM's own accounts were flat. It was the C library's heap: RocksDB's caches filling to
their bounds, and freed memory that the library keeps. One trim gave back 190 to 280 MB on each of five nodes.

**Tried and dropped: trimming every ten seconds.** On a busy node each trim took 9 to 20 ms and returned pages that were soon faulted in again, and the store's threads took more CPU.
We also blamed it for gate waits of 25 ms and more at 40,000 holds a second, but those came at 50,000 without it. So a large host trims once, after its rehearsal, which takes about 150 MB off.

The last five of twenty minutes at peak had been slower than the rest. The show's filter of request keys had room for ten million, and past that it sent
nearly every turn to the store. It now has room for 34 million, in 66 MiB, and a full one is made anew once old keys have expired (85a2cec).
That it was the cause is an inference: no run since has lasted as long.
