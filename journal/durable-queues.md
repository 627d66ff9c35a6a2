# Calls and timers are queues of their object

**Decision.** An object's turns keep its calls and timers as its own rows, with exact counts in one wake row. The loop only wakes objects.
[The engine's design](the-object-engine.md) says how that works. This entry has what building it changed, and the numbers.

## The problem

Calls, timers and parked events belonged to the shard, and crossed its loop one by one. They were 45% of the loop's 28 µs for a paid hold.

## What a paid hold costs

`./holdfast simulate engine`, on a crowded machine, where times vary by a quarter between runs. The counts do not.

| | worker, µs | loop, µs | calls' thread, µs | logged, bytes | reads of the store |
|---|---|---|---|---|---|
| the budget | 7 | 1 | | 600 | 0 |
| one hot show | 20 to 25 | 0.8 to 1.1 | 1.2 to 1.5 | 664 | 0.01 |
| the provider down for 50,000 holds | 18 | 0.9 | 1.2 | 618 | 0.01 |
| the same, with a takeover | 26 | 1.0 | 1.2 | 619 | 2.1 |
| the provider down for 600,000 holds (30 s) | 29 | 1.3 | 1.3 | 672 | 2.0 |
| the same, with a takeover | 24 | 0.7 | 1.2 | 673 | 2.1 |

So a backlog adds two reads to an answer once the hold's rows have left memory, and nothing else grows with it. The queues' own code was 21% of the worker's time, and the tables 37%.
The loop meets its budget, the log is a tenth over, and the worker is far from it.

## What the design did not need

| the design had | built instead | why |
|---|---|---|
| Hints: floors and counts saved now and then, by turns of their own | Each turn writes the wake row, and a batch logs only the last | That costs 4% of the worker. In return counts are exact, an empty table is never read, and the gauges need no estimate. |
| Alarms for activations, a heap for other objects, and flags and sweeps for room | One agenda for each outlet | Waiting for room is waiting for a time that has passed. |
| A failed item stays in place, below a second floor | It moves to another table | The cursor need not ask whether each row has an entry. It costs one more write of the item. |
| A failing outlet has room only for probes | Nothing | The dispatcher already slows such a kind to 50 attempts a second. |
| Attention rows for failing calls | `holdfast calls` reads the wake rows | It is rare. It does take a pass over all objects with work. |

## What the design lacked

- **An approval that never ends.** A 200 with its whole body, on a response that stayed open, was heard of only at the attempt's time-out, and three holds of three expired.
  The transport now says when an answer has begun, and the watermark puts such a call in doubt.
- **A reserve of slots for kinds not yet seen.** A new owner that had sent only refunds let 8,192 of them hang, and its first charge waited 3.7 s. Every kind now leaves an eighth, even if it is the only one.
- **Calls that block a timer go ahead.** When the rule for doubt replaced the last chances, a charge among 600 hanging refunds was allowed 1,000 s for its repeat, where it had had 2 s.
  Such a call now begins its back-off afresh, in a queue of its own, and the tests have their old limits back. It is kept in memory, for 64 calls of a lane. A durable second lane would have moved calls, doubts and answers between lanes, for a rule that only saves time.
- **A new call passes the backlog.** In order, 600,000 old charges would keep every new one waiting for longer than its hold lasts. New calls and the backlog now have a share each.
- **The backlog is sent at its object's pace.** See below.

## The recovery was worse than the outage

A sale of 8,000 holds a second on three nodes and ten cores, with the provider down for 20 s and the owner killed half way. One run each, and every answer was right in both.
The outage itself cost buyers little: most seconds had a p99 of 4 to 11 ms, and the takeover's 561. But when the provider came back, it answered far faster than the show could handle the answers.
Timers wait behind answers (A1), and requests behind late timers (A3).

| | longest stall | fewest answers in a second | p99 of the run | holds granted a second |
|---|---|---|---|---|
| the whole outlet's room at once | 6,327 ms | 0 | 19.7 s | 7,880 |
| a window that follows the object's mailbox (`BacklogWindow`) | 556 ms | 1,725 | 20.4 s | 6,710 |

The window ends the stall, and no more. The show stays overloaded while it works off 160,000 charges beside the sale, and buyers' repeats add to that. [That was taken up later](recovering-from-an-outage.md).
An attempt that hangs leaves the window within a second and a half, or a few hundred slow repeats would starve all retries. That was added after these runs.
The engine's benchmark could not show any of it, since its simulated time stands still while the worker runs.

## Wrong guesses

- **A repeat is sent by a turn like any other.** That turn wrote the wake row or waited for a round, which no repeat had done before. A planted bug showed it, by no longer reaching the provider.
  A stored call now needs neither.
- **An object that is stuck can be suspended once its service recovers.** Its retries now need its turns, so nobody would learn of the recovery. Its calls no longer count against its neighbours' backlog, and the suspension is gone.
- **The loop should hand calls over once a millisecond.** The calls' thread can nap by itself, so that pacing went.
- **A tree of the calls under way is cheap.** With 4,000 open charges it was 4.5% of the hot turn. Keys that come in rising order now go in a linked hash set. That change was not timed by itself.
- **A rest can grow with a timer's lateness,** while it waits for another jar. A crowd of such objects then made 36,000 tries where 6,000 are allowed. The shard now spaces the tries 2 ms apart.

Thousands of objects with slow timers [no longer delay their neighbours'](bugs/060-slow-object-timers.md), since there is no shared window left to fill.
