# Measuring one show's headroom, and a generator for 400,000 a second

The benchmark's last line now says what a hold costs: CPU on the owner's busiest thread, and bytes in one replica's log. Both come from `/proc`
and from counters that older commits already have, so one generator measures both sides of a comparison. Above 65,000 requests a second the buyers'
threads nap between looks at their sockets. [The benchmarks' page](../docs/benchmarks.md#the-figures-for-one-shows-headroom) defines the figures.

All runs below shared a 32-core EPYC with builds, at a load average of 40 to 60. Costs and rates mean something. Waits do not.

## What to count

**The busiest thread is chosen afresh each second.** A sale's dates have different owners, and a pool may move a show from thread to thread. The busiest thread of
a whole run would credit both as savings. Within a second a pool can still spread the turns, so the sums by kind of thread are printed too. They also showed
something that nobody had asked about: in a cold start, the C2 compiler was the busiest kind.

**The log is measured by difference.** A node has one log for all its shards, and one counter of its bytes. A counter for each shard would be exact, but older commits
lack it. Nodes without the hot show carry as much of everything else as nodes with it, so the benchmark subtracts their mean. At fbaa771 this gave 1,278 bytes
for a hold, where a profile of like traffic had given 1,120. The run was overloaded, and the counter includes headers and what checkpoints copy forward.

**Takeovers are mostly invited.** The first runs counted 7 and 18 in a few seconds without any fault. In the run whose logs we read, the balancer was handing shards
over from the sale's second second on. So the line says how many were invited.

**A search may begin at a guess.** Each trial is a cluster's start, a run and an audit. Doubling from 20,000 and then bisecting takes six or seven of them,
and a first step of 9% from a good guess takes two. To measure a new owner needed no new mode: a trial with `--at` is judged from five seconds after its event.

## The generator

`holds --rate 400000` ran against a small C server that only numbers the holds.

| buyers' threads | answered a second | generator's cores | µs for a request |
|---|---|---|---|
| woken for each request and each answer | 151,000 | 6.6 | 44 |
| napping for 0.2 ms, and compiled beforehand | 381,000 | 7.7 | 20 |

The C server had 6 threads in the first run and 12 in the second, so the rates are not a clean comparison. The profile of the first is clear, though: 40% of the buyers' time
was in `epoll_wait`, going to sleep and being woken, and 23% in `send`. Parsing and checking took about a tenth. The naps add up to 0.2 ms each way to every wait,
for every system alike. Runs below the threshold are as they were. The generator's own p99 lag in the second run was 13 ms, so its lag at this rate remains to be
measured on a quiet machine. Every last line reports it.

`sale --rate 100000` with 50,000 watchers overloaded the cluster of that day, and its buyers came back at once after each refusal. The generator then made up to 420,000 attempts a second on 8.2 cores, with
a p99 lag of 1.9 ms. The provider alone, over 20 HTTP/2 connections, took 14 µs for a call at 84,000 a second. The kernel dealt those connections unevenly: two of eight threads had none, and the busiest
was 30% busy. So the provider gets a thread for every 15,000 requests a second, where it had four at most.

## The audit

The audit reads every account, which is 400,000 requests or more. From 48 threads, the JDK's `HttpClient` made 19,000 a second at 221 µs each, and the old
`HttpURLConnection` made 78,000 at 47 µs. The audit now uses the latter, from 128 threads.

One synthetic date of 2.8 million holds, with its facts, took 880 MB and 7 s to check. Of those, 3.3 s timed the watchers and 2.1 s replayed the history. Both now
run on several threads. A sale of twenty minutes has eight and a half such dates, so it should need under 8 GB. We had expected to have to pack the holds into arrays,
and did not. The audit of the overloaded sale above, with 135,000 accounts and 6,000 shows, took 13 s. No sale of twenty minutes was run for this entry.
