# Carrying the sale, step by step

The whole sale, offered 20,000 holds a second, on a quiet machine of 32 EPYC cores after each step of [the new engine](the-object-engine.md). Runs lasted 8 to 15 s, and buyers gave up after 2 to 5 s. Hosts differed between rows, except within a pair.

| commit | what was new | granted a second | cores | the limit |
|---|---|---|---|---|
| c9d177c3 | batches and tables | 7,052; 6,734; 8,174 | 18.0 to 18.7 | Retries took five cores. |
| 350b4d57, its pair | HTTP on the loop | 6,504; 7,334; 6,507 | 18.1 to 18.8 | the same |
| d510ee8c | queues of each object, the throttle, cohorts of watchers | 6,544; 9,784; 9,086 | 13.8 to 15.4 | the hot object |
| 095d51bf, its pair | the dispatcher off the loop; by flags, a longer rehearsal and a larger heap | 9,223; 9,571; 11,196 | 12.1 to 13.0 | the same. Other shows had a p99 of 11 to 18 ms. |
| 1ac2fc34 | those flags as defaults, cheaper keys | 11,745; 10,734; 9,863 | 13.0 to 13.2 | the same |
| 6003ec60, its pair | by flags, generational Shenandoah with huge pages and compact headers | 12,047; 10,805; 12,075 | 13.1 to 14.1 | the same, so we kept ZGC |
| 59140584 | a thread for the hot object, hashed tables, gathered messages | 15,984; 14,602; 16,581 | 14.6 to 15.6 | that thread, now visibly full |
| 796b9770, one run on another machine | requests before answers | 19,955 | 14.8 | that thread, at 44 µs a hold |

The first default sales, of 60 s, were of 039f4aab:

| machine | granted a second | p50; p99; worst second's p99, ms | cores | withheld, core-seconds |
|---|---|---|---|---|
| a fast host | 19,994 | 3.55; 94; 162 | 12.9 | 67 |
| another fast host | 19,995 | 3.79; 34; 87 | 13.5 | 38 |
| a slower host, three runs | 15,747, with 59,851 unanswered. Two were stopped during their audits | p99 of 25 to 31 s | 14.9 | 28; 301; 171 |

The audit took 39 s on the first, and 138 s or more on the last. That is why earlier default sales there had not ended after 220 s.
At that commit `promise-check.py` passed on the seeds 61207, 35419 and 88763. An idle object was once given as long to catch up as a new owner (5b092648); that was never measured, and is not in use.

**No thread looked full, and yet one object was.** Its batches moved between workers, none of which was over 21% busy. Only a profile by stack showed it.

**The budget of 7 µs was a wrong guess.** It counted instructions. The hot turn is flat, and its largest parts look like cache misses: committing rows takes 24%, requests 26%, answers 20%,
the queues' books 7% and encoding the section 5%. The engine's benchmark shows half of the real cost. [Trimming garbage](garbage-in-the-hot-turn.md) gained nothing.
Not yet tried: touching all of a commit's buckets first so that their misses overlap, fewer rows for a timer and a call, saving the books once a batch, encoding the section on another thread, and generated JSON.

**Nor did the runtime shrink.** It was to lose a third, and grew from 24,900 lines to 32,900 at 796b9770, fixes and features included.

## The whole sale is granted

Cheaper [rows](what-a-row-costs.md), [queues](what-the-queues-cost.md), [turns](the-turns-machinery.md), [JSON](plain-json.md) and [huge pages](huge-pages.md) brought the hot thread from 44 µs a hold to roughly 26 to 30, against a goal of 15. Those files have each change's own figures.
At 2cf9ef53 a slower host granted three default sales in full, with a p99 of 313, 216 and 42 ms on 15 cores. Between them the roofline had 6.9, 7.4 and 5.5 on 8. The fast host ran the same product code, with every answer right:

| granted a second | p50 | p99 | worst second | cores | withheld, core-seconds |
|---|---|---|---|---|---|
| 19995, beside a test on two cores | 4.80 | 93.2 | 276 | 13.2 | 141 |
| 19996 | 2.61 | 12.1 | 32.5 | 13.6 | 17.8 |
| 19995 | 2.50 | 14.1 | 48.4 | 12.8 | 30.9 |

- **The first two seconds are still bad on the slower host:** 172 and 202, 307 and 389, 58 and 42 ms. We had guessed that making the log's files ahead of need would cure that.
- **Single later seconds have 70 to 800 ms,** also in runs with little steal. In one run, seconds 6 to 8 reached 778 and brought 31,446 refusals. Neither is traced.
- **The CPU did not fall.** In the fast host's first run, turns took 0.5 cores less than at 039f4aab and calls 0.2, but the loops 0.2 more and the feeds 0.15. The shorter linger was known to cost up to 0.4.
- The runtime now has 40,100 lines, with sockets and replies that wait.

## Plain holds beside Aeron Cluster

`bench/peers/compare` at 8b8562b0, on the slower host. The first row has three runs, and the others one of 8 s.

| offered a second | Holdfast's p99; its cores | Aeron's |
|---|---|---|
| 20,000 | 3.58, 3.79, 3.55; 3.8 to 4.1 | 3.15, 5.09, 5.54; 10.8 to 11.1 |
| 50,000 | 4.19; 4.8 | 39.7 |
| 100,000 | 307 | 53.8 |
| 150,000 | granted 110,000 a second, and left 208 unanswered for 5 s | 13.6, all granted |

A sale of 32 s on the fast host, with no watchers and 500 other shows, had a p99 of 7.0 ms on 9.25 cores. Its seconds with 66 reads by `inspect --state` and `calls` had 5.2 to 10.5, and the others 4.1 to 8.5.

## Open questions

- Two scaled sales on a crowded machine had five paid holds that were still held 1.0 to 1.8 s after their time, with no recorded cause of doubt. One was overloaded, and one had a profiler attached. [One way for that to happen](bugs/an-arriving-answer-was-doubted.md) is fixed, and [another](one-thread-that-stalls.md) is by design.
- Two others reported early expiries, one of them also expiries after a timely 200, while the machine's wall clock was being stepped forward by 162 s. Timers go by the wall clock, so that is as designed. One was repeated with a steady clock, and passed.
- `./holdfast simulate --losses --seed 438` failed to make progress at e23e6b44, one seed of 1,300. A voter's snapshot kept starting over. [The archive cured that](failing-at-peak.md#seed-438).
