# The turn's machinery: wake-ups, spinning and cache lines

**Decision.** A turn that nobody waits for shares the wake-up of one that somebody does. A hot object's thread goes on spinning. Routing and the request's digest stay on the worker.

## The problem

Of the hot thread's 42 µs for a paid hold, the mailbox, batch and runner had 3.2, routing 1.2, keys 0.9 and the feed 0.9. [JSON](plain-json.md) had 4.1.
All other workers took two cores of the sale. On them the same code was three to eight times slower than on the hot thread: reading one body took 5 µs, against 0.8.
A worker was woken for about two turns at a time, and so nearly always began with cold caches.

## Method

Runs differ by more than these designs do. So 5aa94984 changes the design every two seconds within one run, and `bench/knobs.py` there reports each design's median cell.
These are six sales of 15,000 holds a second with 50,000 watchers, on 32 quiet EPYC cores. In the first the host withheld 1.4 cores, and in the others under 0.1. Every answer was right.
Each row adds one change to the row above it, but the last two, which each add to the fourth.

| | other workers' cores | workers' wake-ups, thousands a second | the hot thread's core | the hot show's p99 in the median second, ms |
|---|---|---|---|---|
| before | 1.40; 1.29; 1.32; 1.04; 1.07; 1.19 | 6.5 to 6.8 | 0.96 to 1.00 | 41.9; 6.6; 6.4; 5.9; 5.3; 6.9 |
| a thread spins only while most of its waits are short | 1.36; 1.14; 1.31; 1.09; 1.14; 1.13 | 6.6 to 6.9 | 0.98 to 1.00 | 10.4; 7.0; 7.1; 6.0; 6.2; 5.8 |
| **turns that can wait share a wake-up** | 1.08; 1.04; 1.15; 0.88; 0.96; 1.07 | 4.6 to 4.8 | 0.96 to 1.00 | 9.2; 6.5; 6.6; 5.7; 5.6; 6.2 |
| no spinning | 1.09; 1.10; 1.16; 0.93; 0.98; 1.01 | 6.0 to 6.8 | 0.70; 0.75; 0.67; 0.56; 0.59; 0.61 | 13.6; 86.5; 7.4; 6.1; 6.5; 5.9 |
| and no look-ahead | 1.18; 1.05; 1.11; 0.92; 0.92; 0.99 | 5.8 to 6.6 | 0.69; 0.67; 0.64; 0.57; 0.58; 0.62 | 15.7; 25.6; 7.1; 6.2; 6.3; 10.4 |
| or routing and the digest on the loop | 1.10; 1.03; 1.08; 0.93; 0.97; 0.96 | 6.2 to 6.5 | 0.68; 0.65; 0.70; 0.59; 0.60; 0.58 | 17.1; 20.7; 29.9; 6.3; 7.5; 6.0 |

The whole runs had p99s of 211, 98, 180, 10.6, 146 and 42 ms, set by seconds in which the hot show fell behind.

## What we learned

- **Sharing wake-ups saves 0.17 cores,** a seventh of the cold objects' cost, and no buyer's wait got longer. Answers, tickets and timers' wake-ups wait for up to eight times the loop's linger, which is 2 ms, and not at all on a quiet node.
  A request that joins such a mailbox makes its task due at once (`TaskQueue`).
- **Spinning costs 0.35 cores, and stays.** Without it the hot show's p99 was worse in five runs of six.
- **Spinning only for short waits gained nothing here.** We kept it for the object that is dedicated a thread and is called only every few milliseconds: on a crowded machine a second show had spun away 0.17 cores.
- **A pipeline gains nothing that can be measured.** All that does not depend on the object's state, and runs none of the author's code, is 0.9 µs. The worker must then fetch the results from the loop's core, and the owner's loop is the next thread to fill.
- **Looking ahead gained nothing, and is gone** (38d68d49 has it). Before a turn, the worker read the next fifteen events and their keys' slots and filters in tight loops, so that the misses would overlap.
  In a profile the lookups of keys fell from 1.05 µs to under 0.4, but the loops took 1.3. We suspected that the queues were too short, and tried 28,000 a second without watchers, in one run: 0.77 of a core with it, and 0.74 without.

## Changes that were only profiled

Each is from one profile before and one after, on a crowded machine, so trust only the direction. Times are µs a hold.

| change | before | after |
|---|---|---|
| Senders meet only the mailbox's `Intake`, which the worker empties all at once. Taking a letter: | 0.58 | 0.26 |
| Routing tries only the patterns of the right length, and splits a path in one pass | 0.61 | under 0.4 |
| A feed makes each chunk of recent changes from memory, not from its slots | 0.87 | under 0.5 |
| Fields that the loop writes for each request (a count of errands, the responder's) no longer share a cache line with what workers read | 0.44 | 0.17 |

The allocation meter is read less often, and Larkfield's blocks of seats are eight times as large, but no larger than their show. Neither was timed alone.

## Wrong guesses

- **New objects' memory seemed to come too late.** Many samples sit on the first store into a new array, and on this processor the JVM prefetches with `prefetchnta`. In `simulate engine tickets`, side by side and twice each,
  the default took 26.1 and 27.9 µs, `prefetchw` 28.9 and 25.8, twice the distance 26.2 and 26.6, and no prefetching at all 26.5 and 25.1.
- **A batch need ask only once whether the log has room.** It then runs on after the log has filled, which `ManyTimersTest` caught.
- **A batch need read the wall clock only once.** A request that came in the middle would be dated before it was sent, for a gain of 60 ns. It never landed.
- **A mailbox drained in bulk would be the large gain.** The whole machinery is 2.5 µs, and 1.3 of that is the first touch of events and keys, which somebody must make.

## What is left

**The hot thread still takes 37 to 50 µs a hold in these runs, where 15 was the goal.** They came before the later changes to rows and queues. After those, the one run at 28,000 without watchers had 26 µs. The parts in this entry are now about 7 µs of a profile of 32, and none is over 0.8.
Half of a cold object's time on its worker is the store's seek as it loads. Its instance and its `RenameGuard` are a ninth, of which half could be remembered for each type.
