# An evicted object loads without the store

**Decision.** A small object that is evicted leaves an *image*: the rows that its load read, and the sections that it has logged since, in one array (`LoadImage`, `EvictedImages`).
Its next load under the same owner reads that. Cold turns also share one worker, and each type remembers its own evictions. Stored data is unchanged.
**The turns of a sale's cold objects fell from 1.53 cores to 0.87. A ticket now meets its 70 µs. A hold on a cold show takes about 350, and misses its 200.**

## The problem

We profiled all five nodes of a sale at 20,000 holds a second, without watchers, on 20 cores. The other shows and the accounts took 1.53 cores of turns.
Loads were 0.37 of that, nearly all in RocksDB's seek, which costs some 50 µs when its caches are cold. Waking and sleeping were 0.23.
Most of those loads were of objects that this very node had [evicted on purpose](objects-that-are-used-once.md) seconds before.

## The options

| option | verdict |
|---|---|
| One row for all of a small object, read by a filtered get | Not built. In the same profiles a get that finds nothing took 30 to 50 µs, against the seek's 50. And each ticket would write the whole account again on three replicas. It would need a format, too. |
| Keeping the activations | Measured before: the collector takes over 100 µs for each. |
| A cache of rows inside the store | Not built. Filled by reads, it misses an object's first return, which is most of them. Filled by folds, it costs all three replicas. |
| An image made from the object's tables as it is evicted | Not built. The tables lack rows that only the log gets, such as the summary of its queues, and every later trick of that kind would have made it wrong. |
| **An image made from the load and the sealed sections** | It holds the very bytes that the store gets. An object that passes 4 kB has none. |

An image is right until its object is written again. Only its own activation writes those rows while one owner lasts, so a load takes the image away, and its name includes the ownership.
Images may take a quarter of the objects' budget, which is about 110,000 accounts on a node with 2 GB. A node whose objects come back only after more than that gains nothing, and pays a few microseconds for each.

## Each change by itself

Single runs, beside other work on the machine. The workers' variants took turns every half second within one run, seven turns each.

| change | gain |
|---|---|
| images | Loads took 0.07 cores, from 0.37. The later profile also has the next two rows, whose warmer caches help. |
| A task waits 1.5 ms for a worker that is awake, not 0.125, before another is woken. We took 1 ms. | 0.27 cores of turns, and 2,000 of their 7,100 wake-ups a second |
| And one that nobody waits for waits 5 ms, not 1. We took 8. | 0.07 more |
| Each type has its own list of evicted objects. Accounts had flushed the one list within two seconds, so a quiet show was loaded for every hold. | Not timed apart. Reads of request keys were still a twelfth of the cold turns, 50 s into a sale. |
| An object whose last timer is cancelled clears its alarm. A quiet show was woken for nothing, ten seconds after most holds. | Not timed apart. `ClearedAlarmTest` counts the wake-up. |

## What a ticket and a cold hold cost

A sale of 6,000 holds a second, on five nodes and ten cores with the load. The generator left out the tickets or the other shows in turns of 1.5 s, twelve of each, and the last second of a turn was counted.
The zero thus has no sender's work either. Compilers, collector, drains and compactions come in lumps, and are left out. a4a74296 has the generator, and `bench/trials/variants.py`.

| µs of all nodes' CPU | loops | turns | log | calls | folds | all |
|---|---|---|---|---|---|---|
| a ticket, before | 6 | 39 | -3 | 2 | 5 | 49 |
| with images and one worker | 2 | 8 | -5 | 3 | 7 | **about 20** |
| a cold hold, before | 68 | 185 | 25 | 67 | 14 | 362 |
| with images and one worker | 86 | 157 | 24 | 72 | 15 | **350** |

The noise is about 15 µs for a ticket, as the log's column shows, and a profile of the full sale makes it nearer 35. By [the store's costs for a row](what-the-store-costs.md), drains and compactions add about 18, and the collector up to 17.
So the whole is 55 to 70, where it [was 148](what-a-ticket-costs.md).

**One more run, with the last two changes, gave 520 µs for a cold hold.** Its loops kept all the HTTP and woke a fifth more often, and the machine was far busier. We cannot tell from it what those changes did. Take 350 as the better end.

## Why a cold hold stays dear

Each node gets one every 1.7 ms, so nearly every step of it wakes a thread whose caches are cold. `Show.hold` alone takes about 30 µs there, and a few on the hot show. The profile is flat.
A calls' thread takes 200 µs for a burst of three calls. Only sharing wake-ups makes that less, and it costs the buyer time.

That is the second design, which we built and measured: a least time from one sync to the next, and a longer linger. Variants took turns every half second in full sales without watchers. Waits are the medians of the hot show's half seconds, in the second run.

| | cores of loops, turns, log, HTTP and calls, two runs | p50, ms | p99, ms | the p99 of the best quarter |
|---|---|---|---|---|
| **as shipped** | 6.87; 6.60 | 2.45 | 7.6 | 6.8 |
| 1 ms from sync to sync | 6.45; 6.34 | 3.1 | 7.3 | 5.3 |
| 1.5 ms | 6.35 | | | |
| a linger of 0.25 ms | 6.31; 6.37 | 2.95 | 7.9 | 6.6 |
| that, and 1 ms between syncs | 6.05 | 3.35 | 7.4 | 6.2 |
| a linger of 0.5 ms | 5.67; 5.85 | 4.1 | 8.7 | 7.3 |

Half a core costs a millisecond of every buyer's median, and a client that waits for each answer would lose a quarter of its rate. The p99 hardly tells them apart.
We kept the shorter waits. If cores count for more, the fifth row is the one to take, and a4a74296 has it.

## Wrong guesses

- **That a ticket's turn was dear because it builds a whole object.** On one warm worker its handler and constructor take 5 µs, half of what they took when a burst was spread over several.
- **That the collector would gain from promoting survivors at once.** With `ZTenuringThreshold=1`, a node's concurrent phases took 4.35 s of a 37 s stretch. Its twin, with the computed threshold of 4 or 5, took 4.18.
