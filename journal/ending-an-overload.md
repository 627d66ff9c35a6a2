# An overload ends when its cause does

**Decision.** An entry node refuses a crowd at once, on the thread that read it, unless refused requests keep returning. Its window may fall below one request. HTTP's bursts are short.

## The problem

We gave three nodes a core each, and a show that could answer 4,500 a second was offered 30,000 for 18 s. Refused buyers went away. It kept granting, but buyers waited up to 20 s, 463,000 attempts timed out, and it took 7 s to recover.

[The throttle](throttling-a-crowd.md) gave two refusals for each answer, and made the rest wait 250 ms. So 6,000 connections carried 24,000 requests a second, and the others queued in the generator. Any proxy's pool would do the same.
**Delaying a refusal saves nothing if its client was going to leave.** It is refused once either way, and holds a connection meanwhile.

## Telling a crowd that leaves from one that returns

| option | |
|---|---|
| More refusals for each answer | It only moves the cliff, and those who return get more cores. Not built. |
| Delay only while the node is short of CPU | That is just when a pool backs up. Not built. |
| Delay each request whose key was refused here before | A client that picks a node at random is refused about 2.5 times among five nodes before one knows it, and 22 times among 300. Not built. |
| **Let each known return ration the next 20 refusals** | With 5% of returns all are rationed, and a few cost little. There is no switch to get stuck. |

A table of 65,536 hashes remembers the keys. Requests with no key cannot be told apart, and are always rationed. One run each of the surge above:

| | answers a second in it | buyers' p99 | attempts that timed out | back to normal after |
|---|---|---|---|---|
| two refusals for each answer | 3,400 to 5,800 | 12.5 s | 463,332 | 7 s |
| at once | 3,000 to 5,500, and one second of 1,700 | 2.0 s | 0 | 2 s |

## The window

Its least width was one, which limits nothing in a fleet. Now a refusal takes its place away for good, and one arrival in 32, or one in 250 ms, passes without a place. In a model of 300 nodes and an owner that takes a fifth of the crowd, under 30% of the crowd reaches the owner.

An answer widens it by an eighth and not a quarter, and it doubles once refusals cease. We first let it double after one calm round trip. Answers come in clumps, so that happened all the time, and the owner refused one request for each two that it answered. After four round trips it is one for each four to six.

## The owner's verdict

Six [limits of the old engine](tests-across-the-new-engine.md) were missed, three of them here. `CoDel` went by the queue that arrivals find, which is half a wave, and now goes by what departures see. It also tells a full worker, which may have 20 ms of work waiting, from a slow loop.

**A new owner's ten seconds were also given to crowds that it had not inherited.** The balancer moves cold shards aside during a sale, and when a second show opened on one of them, nobody was refused for seven seconds and waits reached 2 s. They now apply only to a queue that began within three seconds of the change.

## What a refusal costs

A profile of two-core nodes that refused 45,000 a second has 23 µs for each, against about 240 for a grant on all three nodes.

| `send` | `recv` | `epoll_wait` | Netty's parser | Netty's write | routing | encoding |
|---|---|---|---|---|---|---|
| 46% | 13% | 5% | 6% | 3% | 2% | 2% |

So two refusals for each grant take a sixth of nodes whose cores are full, and two thirds of that is the kernel's. **90% of capacity cannot be had on full cores,** but only where the hot object's thread is the limit.

## On a quiet machine

c1e66fa6, five nodes on 32 EPYC cores, 5,000 watchers, 8,000 connections, and three runs of each kind. It is older than the changes of the next section, which were never timed there.
We had no run that found the capacity. The show answered 39,000 a second in a surge's first second, while its charges' answers stood back, and 32,000 to 35,000 in most seconds at one and a half times that. We take the second for its capacity.

| 120,000 holds a second for 20 s, and refused buyers leave | first run | second | third |
|---|---|---|---|
| answers a second in the surge, mean and least | 26,000; 18,000 | 32,000; 21,000 | 27,000; 20,000 |
| other shows' p99 in it, ms | 110 | 105 | 143 |
| buyers' p99 in the second to fifth seconds after it, ms | 905, 63, 42, 21 | 49, 26, 12, 10 | 1,696, 41, 11, 9 |
| core-seconds that the host withheld | 42 | 1 | 18 |

That is about 76, 93 and 80% of the capacity, and **the goals of 90%, 20 ms and 2 s were all missed.** Every answer was right. The surge was 4.4 times the capacity and not three, and more than the generator could send:
it lagged by 10 to 29 ms, and the slow recovery is largely its backlog. At 1.7 times the capacity, other shows had 9 to 27 ms once the first two seconds of refusals were over, and 80 to 530 ms in those.

With buyers who keep coming back (110,000 a second for 6 s), two runs answered a mean of 30,000 and 27,000 a second for the 25 s that we watched, and the hot thread was full. The host withheld 368 core-seconds in the third, which answered 17,000.
None had served its crowd by then. Two gave up 43,000 and 211,000 buyers after 30 s, and the first was broken off before its audit ended.

## Three cures for nodes whose cores are full

Three nodes on two cores each, of a busy machine, were offered 61,000 requests a second. One run each.

| | answers a second | other shows' p99, ms |
|---|---|---|
| as above | 19,300 | 358 |
| HTTP's threads take 64 sockets a burst, and not all that are ready | 22,500 | 173 |
| refusing on the thread that read the request, switched on and off within both runs | no difference seen | none seen |
| nice 5 for turns, calls and the compiler, switched within a third run | no gain | no gain |

An HTTP thread used to read two thousand sockets, for 50 ms, before it passed any request on, while the owner ran through its 20 ms of work and stood idle. The first run also had a profiler attached for five seconds, so the gain is overstated.
Other shows' requests still wait in their sockets behind the crowd's, for an HTTP thread that gets half a core and needs more. Some seconds fall to a third of the mean while all cores are busy. We suspect the collector, and did not trace it.

A last run had three nodes on eleven cores, a faster engine, and 105,000 requests a second for 25 s, which was under twice its capacity. Refusing on the reading thread was switched every six seconds.

| | seconds | answers a second | median of the other shows' p99s, ms |
|---|---|---|---|
| on the loop | 9 | 45,000 | 123 |
| **on the reading thread** | 12 | 48,000 | 57 |

That is weak evidence, and the reason that it stays. The buyers' p99 was 5.7 ms in the second second after the surge. The owner's loop took 0.4 cores for 60,000 answers a second, or 8 µs for each hold.

## The owner's loop

The goal was under 15 µs for a hold. With HTTP on its own threads, a profile of the owner at 30,000 holds a second has 12 to 15, so we changed little there.

| gates: replies and tickets | frames in | `send` and `recv` | log and followers | its own clients' requests | tick | sleeping |
|---|---|---|---|---|---|---|
| 17% | 9% | 13% | 7% | 11% | 8% | 7% |

The 34 µs that it takes at 20,000 are mostly for each burst, and for HTTP while there is room for it. A ring in place of `Route`'s map would save about 0.3 µs, and was not built.
Clients used to return to a loop after a pause, whatever they cost elsewhere. Now they return only if they would fit, and leave as soon as 200 are refused within 40 ms. We did not time those two apart.
We did not find why a body of 1 MB over TLS took 9.6 ms and not 9.0. It is now copied once less, which was not timed.
