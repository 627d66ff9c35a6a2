# The threads of a request

**Decision.** HTTP runs on the node's loop while that has room. Turns stay on workers, and a hot object keeps one to itself. One linger on the loop replaces the [beats and naps](beats.md).

## The problem

At 2a26d29 a forwarded hold changed threads ten times. At 20,000 bare holds a second, three nodes' threads were scheduled 55,000 times a second.
A bare program with the same sockets and syncs showed that hand-offs cost two cores and gained nothing.

## Method

Runs differ by more than most designs do. So every design was put behind a knob, and a script changed the knobs every three seconds within a run, in a drawn order.
A cell is thus only two seconds of one run, on 32 EPYC cores that ran nothing else. Trust the CPU and the medians more than the p99s, which are in milliseconds.
"Cores" are those of the loops, the workers and the HTTP threads together.

## First round, on the old engine

f928c2d9 has all these designs, and the script. There were three runs of each workload. In the first of each the host withheld one to three cores, and those are left out: there every p99 was 7 to 30.

| `holds`, 20,000 a second | p50 | p99 | cores | busiest loop | switches a second |
|---|---|---|---|---|---|
| as at 2a26d29 | 1.51; 1.59 | 4.7; 6.8 | 3.00; 3.06 | 0.60 | 55,000 |
| HTTP on the loop | 1.39; 1.33 | 5.0; 5.2 | 2.36; 2.28 | 0.72 | 37,000 |
| and no beat for the workers | 1.38; 1.21 | 5.8; 3.5 | 2.47; 2.42 | 0.75 | 40,000 |
| **and a linger of 0.25 ms** | 2.13; 2.29 | 6.8; 5.7 | 1.92; 2.01 | 0.58 | 31,000 |
| HTTP on the loop, the beat and the linger | 2.21; 2.08 | 5.1; 3.7 | 2.02; 1.95 | 0.56 | 31,000 |
| HTTP and turns on the loop | 1.80; 1.59 | 24.5; 12.4 | 2.59; 2.54 | 0.91 | 42,000 |
| the same, with turns on a beat | 1.98; 1.58 | 7.1; 10.5 | 2.16; 2.15 | 0.93 | 33,000 |
| the same, with the linger instead | 2.26; 2.38 | 12.4; 9.5 | 2.17; 2.19 | 0.86 | 37,000 |

| `sale`, 5,000 a second and 50,000 watchers | p50 | p99 | cores | busiest loop | switches a second |
|---|---|---|---|---|---|
| as at 2a26d29 | 2.44; 2.70 | 11.3; 14.8 | 5.81; 5.82 | 0.78 | 94,000 |
| HTTP on the loop | 3.23; 2.32 | 11.2; 11.7 | 5.55; 5.07 | 0.81 | 85,000 |
| and no beat for the workers | 2.28; 2.64 | 9.7; 10.8 | 5.08; 5.21 | 0.83 | 80,000 |
| **and a linger of 0.25 ms** | 3.57; 3.35 | 13.2; 8.1 | 4.88; 4.62 | 0.68 | 76,000 |
| HTTP on the loop, the beat and the linger | 3.50; 3.41 | 8.0; 7.3 | 5.01; 4.62 | 0.70 | 76,000 |
| HTTP and turns on the loop | 2.90; 3.33 | 8.3; 20.4 | 4.80; 4.73 | 0.87 | 84,000 |
| the same, with turns on a beat | 4.64; 3.14 | 15.8; 10.0 | 5.53; 4.80 | 0.80 | 86,000 |
| the same, with the linger instead | 3.63; 3.93 | 9.4; 9.6 | 4.29; 4.37 | 0.75 | 78,000 |

The linger costs about 0.9 ms at the median, saves 0.4 cores, and takes a fifth off the owner's loop, which is the thread that cannot be multiplied.
With it, the workers' beat saved no CPU. Its p99s were lower in all four cells, but by less than cells vary, so it went, and with it the batching of results on their way back.

## HTTP on the loop

The loop sends the heartbeats, so no client may hold it up. We first listed what is dear (handshakes, large bodies, deep pipelines, tiny chunks), and found a new case each time. Three rules replaced the list.

- A connection starts on an HTTP thread, and moves after its second answer. So the loop never sees a handshake, a watcher or a one-time client.
- After 10 ms of one burst, a valve in front of TLS holds back whatever is read, and the connection takes it to another thread.
- While bursts average over 0.75 ms, all connections leave. The loop's share of a core tells nothing, since it fills any spare time with small bursts.

An application with an authenticator keeps to the HTTP threads, which wait for it. On the loop it would need as many hand-offs as it saves.

**Two bugs came with it,** and showed on a starved core. A connection whose bytes were held back looked like a client that had stalled, and could get 408 for time that it had spent idle.
And Netty puts a timer's task at the end of the queue, so a tick waited behind thousands of moving connections. Now an overdue tick runs after any burst.

One request at a time, through each of three nodes in turn, in one run each with a Python client. Times are medians, in milliseconds.

| | a hold | with a body of 1 MB | a listing of 4,000 |
|---|---|---|---|
| 2a26d29 | 1.82 | 7.1 | 11.1 |
| a8c1cfa8 | 1.74 | 7.1 | 6.6 |
| 2a26d29, TLS | 2.16 | 9.0 | 13.4 |
| a8c1cfa8, TLS | 1.98 | 9.6 | 10.2 |

## Turns on the loop

This was [dropped once](three-other-designs.md) because a blocked handler would stop the heartbeats. That can be mended. In `Baton`, the loop's own thread lends the loop to a worker, and stands by.
The worker counts its steps into and out of turns. If the count is the same odd number a millisecond later, the lender takes the loop back by compare-and-set, and is then the old design until it lends again.

It works, and it loses. The owner's loop is the scarce thread, and turns filled it, pushed HTTP off it again, and doubled the p99 of `holds`.
A mixture, in which the loop runs turns only in the first 0.2 ms of a burst and only while no worker is awake, did no harm and no good (below). It is not worth a loop that changes threads.

## A thread for a hot object

On the new engine the hot show stopped at 11,000 answers a second, and no thread was over a fifth busy. Its batches went to whichever worker was free, and each found the show's state in another core's cache.
We had read 3615063's dedicated workers as having "no evidence of a gain", and had left them out. That was wrong.

Now a task that takes a tenth of a core keeps its worker (`HotTasks`). These are three runs of a sale that offered 30,000 a second, without watchers.

| | the hot show's answers a second |
|---|---|
| any worker | 14,900; 14,100; 14,500 |
| its own, which sleeps between batches | 22,100; 18,400; 19,800 |
| **its own, which spins for 0.6 ms first** | 21,000; 17,700; 20,900 |

A full thread never waits, so spinning can only matter below capacity. There it costs about 0.3 cores, for 0.2 ms at the median, and the evidence for its tail is weak. Only one thread for each eight cores may spin.

## Second round, on the new engine

a1240533 has these knobs. There were three sales at 10,000 a second with 50,000 watchers, and each row changes one thing. Cores are the means.

| | p50 | p99 | cores | busiest loop |
|---|---|---|---|---|
| **as chosen** | 2.85; 2.79; 2.58 | 7.5; 5.9; 7.6 | 4.9 | 0.65 |
| the same again | 2.90; 2.77; 2.97 | 7.6; 7.0; 6.8 | 4.9 | 0.64 |
| no thread for the hot show | 3.87; 3.56; 3.79 | 12.6; 10.0; 18.9 | 4.5 | 0.62 |
| it does not spin | 4.13; 2.92; 3.08 | 92.7; 6.7; 8.5 | 4.8 | 0.65 |
| HTTP on its own threads | 3.29; 2.94; 3.59 | 9.4; 7.8; 8.0 | 5.8 | 0.55 |
| a linger of 0.125 ms | 2.24; 2.07; 2.21 | 7.0; 7.1; 6.4 | 5.7 | 0.75 |
| of 0.5 ms | 3.98; 4.09; 3.81 | 7.7; 8.3; 7.4 | 4.3 | 0.51 |
| cold turns in the loop's spare time | 2.85; 2.90; 2.70 | 9.1; 6.5; 6.4 | 5.0 | 0.65 |
| nice -10 for the threads that carry requests | 70.6; 2.84; 2.86 | 178; 5.7; 6.4 | 5.1 | 0.65 |
| no short time slices for them | 3.06; 3.01; 2.68 | 7.7; 7.0; 6.2 | 4.8 | 0.63 |
| feeds and store neither nice nor in a corner | 2.90; 2.85; 2.77 | 6.9; 6.7; 6.4 | 4.9 | 0.64 |
| feeds and store in the idle class | 2.89; 2.67; 2.85 | 6.1; 5.2; 6.2 | 5.1 | 0.67 |
| Reno on the links, in place of the host's BBR | 3.13; 2.67; 2.75 | 7.6; 5.3; 5.5 | 5.0 | 0.65 |

In the first run the show fell behind twice, or once across two cells. We did not trace that.

The last two rows looked like gains, and were noise. These are three more sales, at 12,000 a second and with cells of four seconds (1a5d03bb).

| | p50 | p99 |
|---|---|---|
| as chosen | 3.07; 2.80; 2.87 | 9.0; 6.5; 7.3 |
| feeds and store not in a corner | 3.07; 2.85; 2.81 | 8.1; 7.0; 7.1 |
| in the idle class | 3.09; 2.96; 2.81 | 13.1; 8.9; 6.3 |
| Reno on the links | 3.11; 2.83; 2.90 | 8.5; 6.3; 7.3 |

The hot show's thread never waited for a core, and was scheduled only 9 to 24 times a second. The whole runs, from their first seconds, had p99s of 17.2, 9.4 and 12.7.

So at these rates the corner, the nice values and the short slices gain nothing that we can see. They stay for now, because their [earlier gain](beside-the-hot-turn.md) was at the full rate,
and our three runs at 22,000 passed their time limit before they reported. The corner should go if a run there agrees.

## Why a loop waits for a core while others are idle

A profile of 2a26d29 had the owner's loop waiting 40% of the time beside five idle cores. We met the same on ten cores whose 22 neighbours were nearly full, and recorded every context switch for three seconds.

- On average 2.3 of the ten cores were idle. Yet each loop was preempted 1,100 times a second, and then waited for 28% of all its time.
- For 82% of that wait, some core was idle. The loop stood behind threads that had just been woken on its core: buyers, workers, other loops, the calls and the log. Compilers and the store were a seventh of it.
- On a machine that ran nothing else, the same loops waited for 3 to 6% of the time.

So the kernel puts a waking thread on a busy core, and is slow to move the one that it displaced. We think that this is `SIS_UTIL`, by which Linux looks at ever fewer cores as the whole cache domain fills,
and here all 32 are one domain. This guest also has a patch that packs virtual cores. We changed no kernel setting, so neither is proved.
In a small C program, pinning made it worse: a pinned thread waited 12 to 17% of the time and not 0 to 5, since it could no longer step aside. Cores that nothing else may use took up to 0.15 ms off the median and nothing off the p99.
The cure that is ours is to wake fewer threads.

## What a request costs

The profile is flat, and mostly the kernel's. Of the loops' time in `holds`, `send` is 27%, `epoll_wait` 13%, `recv` 5%, and waking the log and the workers 5%.
Netty's parser is 3%, routing and encoding an answer 1.5% each, and forwarding about 5%. So we wrote no parser. Netty's search for leaked buffers was 1.5%, and is now off.
The tick is 6 to 12%, spread over folds, evictions, wake-ups and replicas. We found no one part worth taking out.
