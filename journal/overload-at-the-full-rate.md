# Overload at the full rate

**Decision.** Evicted rows that are read in order are read ahead. An object that sheds takes no more than its calls carry. A short stall is worked off, and a long one is shed. A refused request that returns goes first.

**A surge now ends when its cause does. A provider's outage still does not,** and no row meets all its goals.

## Where it stands

`bench/overloads.py KIND`: 20,000 holds a second, which are 25,000 requests, with all watchers, on a quiet machine of 32 EPYC cores. **Each cell is one run, the two columns are from different benchmarks, and none was audited.** Waits are the p99s of single seconds.

| kind | goal | d8d7fdef | cf7e224d |
|---|---|---|---|
| `outage` | as without it | Behind from the first expiry. No answer for 10 s after the provider returned. 24 s at the end | No better: 31 s at the end. The host withheld 271 core-seconds, and the sale was behind before the outage |
| `outage-takeover` | only the takeover's stall | not run | 4 to 90 ms while the provider was down, but 182 as it went and 1 s at the takeover. **Behind from its return,** and 20 s at the end |
| `majority` | calm 5 s after | 24 s at the end | the same. [Mended since](#a-long-outage), in part |
| `majority-returning` | 90% of capacity | 25,000 answers a second, and 31 s at the end | 24,000, and 32 s |
| `surge`, five times the rate | 90% of capacity; others within 20 ms; calm 2 s after | 24,000 a second (2,000 to 62,000); others 27 to 236 ms; then three seconds with hardly an answer | 27,000 (9,000 to 43,000, and 23,000 to 32,000 from its fourth second); others 34 to 222; then 133, 24 and 10 ms |
| `surge-returning` | 90% until served | 24,000 a second, and 1,000 in two seconds; 31 s at the end | 26,000, and never under 12,000; 31 s, so buyers were given up |

The surges of the first column had `--connections 8000`, and those of the second the usual pool (now `surge-usual-pool`), **so they do not compare strictly.** With the larger pool, charges lagged from the first second, perhaps for want of sockets.

The rates of runs that ended at 30 s [include buyers who gave up](a-crowd-that-comes-back.md#the-benchmark-hid-it).

We did not find that machine's capacity. By arithmetic the provider's slots allow about 32,000 answers a second, of which 27,000 are 84%. So the sale itself takes most of the show, and a crowd that keeps returning is served at a few thousand a second.

The other figures here are from 20 cores of a faster but crowded machine, with no watchers, and one run each.

## Being behind made work dearer

In an outage every hold expires. Its rows have left the cache by then, so each expiry read its timer and its hold from the store, and after one late doubt its call too. Those reads were 35% of a full thread in two profiles.
All come in the order of their keys.

| option | result |
|---|---|
| A larger cache | It only moves the cliff, since a backlog has no bound. Not built |
| **`ReadAhead`:** after ascending reads, scan a window, and the next once that is used | Such reads fell to 9% of the thread. In a 20 s outage most seconds' p99 was 5 to 15 ms, and 10 to 76 after it, with 301 as the provider returned. Nobody was refused |
| **A set of the calls in doubt,** in place of the highest one's number | Their reads had been 16% of the thread, and left the profile. It was in the same run |

**Reading ahead can hurt.** One scan stepped over cancelled timers for 119 ms. A window now keeps to keys that differ only in their last bytes. That has no test of its own.

## When the provider returns

[Later work](when-the-provider-returns.md) mended this in part. We imitated the slower host with 26,000 holds a second and a takeover. The show answers a third of its buyers for three seconds, and then nobody for five.
For ten seconds the outage's holds go on expiring, each with a new refund that is now sent at once. So the thread has an expiry and its refund's answer beside each hold and its charge's answer, and the provider gets twice the calls that its slots carry.
In the profile, timers are 26 to 33% of the thread, answers 23 to 25%, commits 12 to 14% and requests 8%. A third or more of an answer is a seek for blocked timers.

| cure | result |
|---|---|
| **A backlog's least window is 128, not 512** | Timed only together with the next. Kept on reasoning alone |
| That window also shrinks while requests wait (7af97f63) | No difference. We had taken the calls for the backlog's, but they were new refunds |
| And a timer's calls go behind the backlog (ac949d6e) | The calls' threads fell from 1.1 cores to 0.3. But almost every hold was refused from then on, we think because the backlog reached its million calls |

Next to try: end a doubt without a seek, and pace refunds so that the backlog just stops growing. A 30 s outage of the sale leaves almost exactly a million calls.

## A show granted more than its provider could charge

A surge was answered at 45,000 to 70,000 a second at times, and the charges that found no slot went to disk. Their holds expired ten seconds later, so grants swung, and 429s came after the surge had ended.
An object that is shedding now also refuses while its new calls queue for slots. It never does so below its usual rate, or below 40% of its time, or a slow service would stop it.

| | answers a second | charges' p99 | 429s in the five seconds after |
|---|---|---|---|
| before, at four times the rate | 3,000 to 62,000 | 13 s, and growing | 28,000 |
| after, at three times | 24,000 to 35,000 | 0.13 to 0.32 s | 297 |

The second run also kept a surge's connections off the loops. They had moved there and back every second. We did not time that apart.

**Other shows still miss their 20 ms.** Their slow requests were spread over all nodes and shows, and HTTP's threads waited for a core as long as they ran. That explains the crowded machine, and not the quiet one, where we took no trace.
Shedding also begins a second or two into a surge. A stricter test for a queue that drains would have saved 0.75 s in a trace, but the one run with it refused a cold start, so it went. Later cold starts on that machine were refused without it too.

## A short stall

Behind a pool of connections, a backlog that drains looks like a standing queue. `CoDel` now learns an object's usual rate, and refuses nobody until it has served those who would have come meanwhile. That holds for up to two seconds' worth, and for ten seconds.
In `CoDelTest`'s model a hiccup of 800 ms brings no 429. We did not stall a real node.

## A long outage

After a lost majority the shard usually had a new owner, which refused nobody for ten seconds, and granted faster than its charges went out. A node whose own clients have had no outcome for 3 s now forgoes that grace.
In `BacklogStoriesTest` that makes 30,817 refusals of 5,118.

The first version did nothing on the quiet machine. By our reading, the new owner was one of the paused nodes, and found answers from before its pause. With that mended, one run on the crowded machine shed its backlog
and had a p99 of 29 ms in the eighth second after the majority returned, with every answer right. An earlier run had taken eleven seconds, and had then stopped answering for its expiries. The goal is five.

## Who is refused

Requests that returned drew lots with newcomers, and all waited for rationed refusals. Now a return goes first, a newcomer is refused at once, and only a second refusal must be earned.
A request with no key is known by its content, which ends [that bug](bugs/clients-without-keys-in-an-overload.md).

`bench holds` repeats a 429 until its patience ends, so its "unanswered" requests may have had prompt refusals. Offered more than its capacity, a show must leave some.

| offered a second | the crowded machine | the quiet one, at cf7e224d |
|---|---|---|
| 100,000 | all granted, at 4.6 to 8.9 ms, with the hot thread 58% busy | 97,000 granted, p99 950 ms, 40 given up |
| 150,000 | 132,000 granted, 38 given up | 86,000 granted, 506,597 given up, as the generator's queue passed 5 s |

**At d8d7fdef the quiet machine had answered 123,000 of 150,000 a second, with 64,000 refusals a second and not over 100,000.** That was another benchmark, perhaps on another host, and its host withheld 0.5 core-seconds against 34. Prompt refusals may still have cost grants. The two commits must be timed in turn.

## What calls and HTTP cost

We looked for a fifth to remove, and changed nothing.

| of the calls' threads | | of the loops and HTTP's threads | |
|---|---|---|---|
| `send`, of which two thirds are loopback's delivery to the provider | 38% | `send` to clients; to nodes | 14%; 9% |
| `recv`, polling and sleeping | 13% | the same | 17% |
| Netty's parser and pipeline | 16% | parsing, routing and encoding | 9% |
| queues and building requests | 18% | forwarding | 6% |

Without any of the Java in the last two rows, the sale would save about 0.9 of its 13 cores.

## A paused owner's connections

Nothing was built. The paused node's connections are in use, so only [spreading the calls](recovering-from-an-outage.md#a-paused-owner-and-the-providers-cap) would leave its successor enough, and Larkfield's contract rules that out.
