# An ordinary second, and the bad ones

**Decision.** On eight cores or more a loop lingers for 0.125 ms, not 0.25. A rehearsing node makes its log's files, and rehearses the balancer and calls that time out.

## The problem

An ordinary second of the sale had a median of 3 ms and a p99 of 7, where a bare program has 1.5 and 4. Threads seemed to wait four core-seconds a second for a core, on a machine that was half idle.

## Method

A script changed the nodes' settings every second within a sale, in a drawn order, and took each setting's median second. The nodes kept histograms for each setting.
Runs had 50,000 watchers and 32 quiet EPYC cores, unless others are named. They were ended before their audits. Times are in ms.
2b2aacfe has the knobs, and the script as `bench/seconds.py`. No run here was at the full 20,000 a second.

## Hop by hop

At 12,000 holds a second, with a linger of 0.25. The parts are means on the hot show's owner in one run, and the first column is an estimate from them.

| | of the median | what was measured |
|---|---|---|
| six waits for a loop's next burst | 1.1 | 0.19 each. A burst began every 0.37, not 0.25: a nap ends 0.1 late. |
| six bursts, up to their flush | 0.8 | 0.14, with a p99 of 0.54 |
| the sync before, on a follower | 0.2 | p99 2.3 |
| its own sync | 0.4 | p99 1.5 |
| the turn, the sockets and the client | 0.1 | what is left of 2.6 |

So the loops make the median, and the disk most of the tail. All five nodes share one virtual disk, so a slow moment hits every replica. A tick takes 0.3 in every 10, with a p99 of 1.

**Wrong guess: that threads queue for cores.** The log's threads wait 0.7 core-seconds a second, but over 21,000 wake-ups, which is 35 µs each: about what a halted virtual core needs to wake. The owner's loop waits 1 to 3% of the time.
A third of all the waiting is the feeds', which are meant to wait.

## The linger

| | p50 | p99 | cores | p50; p99 on a host that withheld 2.6 cores | p50; p99 on 16 cores of a crowded machine | there, cores of loops, turns and log |
|---|---|---|---|---|---|---|
| 0.25 | 2.62 | 5.7 | 11.6 | 3.25; 8.3 | 2.99; 8.4 | 5.59 |
| **0.125** | 1.94 | 4.8 | 11.6 | 3.06; 8.6 | 2.53; 7.9 | 5.96 |
| none | 1.62 | 4.9 | 11.9 | 2.18; 7.8 | 3.13; 12.7 | 5.96 |
| none, and 0.7 between syncs | 1.74 | 4.5 | 11.7 | 3.18; 12.9 | | |
| 0.25, by spinning | 2.43 | 6.3 | 17.5 | 4.38; 23.2 | | |

By mistake the knob also set the linger of the calls' threads in the first two runs, which cost about 0.6 cores in every row. We first took that for a regression in the calls.
The last run had 14,000 holds a second and no watchers. Half the linger costs up to 0.4 cores. None at all has the best median on a quiet machine, and the worst tail on a crowded one.

## Priorities and cores

| two runs at 12,000 | p50 | p99 | other shows' p99 |
|---|---|---|---|
| as shipped | 2.83; 2.58 | 6.7; 5.2 | 7.2; 6.5 |
| feeds in the idle class | 2.80; 2.54 | 5.9; 6.0 | 6.7; 6.6 |
| requests' threads kept out of the feeds' corner | 2.99; 2.62 | 6.8; 5.8 | 7.4; 6.7 |
| collector and compilers in that corner | 2.74; 2.53 | 5.8; 5.7 | 7.0; 6.5 |
| those three together | 2.96; 2.61 | 6.8; 6.6 | 7.3; 6.8 |
| no corner | 2.75; 2.64 | 6.2; 5.7 | 6.8; 6.6 |

None of them matters.

## The bad seconds

We set each bad second's CPU, by thread, against the usual.

- **The hot show alone, for seconds on end,** while its thread was over 70% busy. No other thread did anything unusual. Once cheaper turns had brought it to 55%, six runs had no such stretch.
  A fixed loop of additions on that thread then varied by only 15%, so we have no proof that the [host's half speed](beside-the-hot-turn.md#the-bad-seconds) was the cause. On a crowded machine its misses went from 370 ns to 1,000 for seconds.
- **The first second** has a p99 of 12 to 14, while C2 takes three cores on the owner. In two runs of six, on a host that withheld time, the first two seconds had 100 to 190, and the gate 50 to 100.
- **The fourth** has 10 to 13. It has a long young cycle, and about then the balancer's first proposal throws away the compiled code that reads the links.
- **A drain of the store** on several nodes at once gives 13.
- The collector's pauses are 0.3, and at most 6.

The rehearsal now has a balancer that moves shards, a small bound on unfolded entries, and calls that time out. In one run each, the traps in the protocol's reader, in `Copies.allows` and in the calls' outcomes were gone afterwards.
That was not timed by itself. The owner still met some 60 traps in 14 s, each in another rare branch: a table with thousands of pages, a descriptor above 4,096, a contended lock, a full socket. No script will reach them all.

## The log's files

A replica of the hot show fills several 2 MB files a second, and began a sale with one spare. Each new file is written whole and synced on the disk that the log is waiting for, and the log stops if it runs out.
That is our guess at the gate's 50 to 100 in a first second. So a node that rehearses now makes all 96 files beforehand. A test shows that a rush then makes none. **What that gains was not timed.**

## Not tried

- `-XX:PerMethodTrapLimit=1`, with which C2 would stop leaving out branches in a method once one has been taken. A limit of 0 [cost 30%](a-fuller-rehearsal.md#jvm-flags).
- The feeds' corner at the full rate. It gained nothing in eight runs at lower rates, and should go if that agrees.
- A least time between syncs, which had the best p99 in one run and the worst in another.
- A rehearsed takeover of a large object. After a real one, the new owner met 70 traps in four seconds, in the tables' filters, the calls' backlog and the retained log, and C2 took over a core.

## Where the cores go

- A push is 80% the kernel's, and a quarter of it is the receiver's side of the loopback. Encoding takes 0.5 cores for eight cohorts on each node. Four would halve that, and add 25 ms to a lag that has 35 to spare.
- A loop's profile is flat: sending 24%, reading HTTP 11%, frames from links 12%, the flush of shards and replicas 10%, the tick 8%, its naps 7%.
- A sync costs 130 µs of CPU, nearly all in the kernel. Here it also writes the file's inode whenever its time has changed.

## The audit

It took 39 s after a default sale, and we suspected the product's reads. But the auditor read 300,000 accounts only 48 at a time, through one client's thread. It now reads 384 at a time, through four, and checks the same.
After a sale of 18 s at 13,000 a second it took 15 s, of which five were the last holds' time to expire.
