# A few quiet objects' calls had a busy one refused

**Found by** [timing the default sale against the release](../what-the-fixes-since-0.1.0-cost.md).

**How it showed.** With no fault, the sale met thousands of 429s, where 965d927b met none. Its p99 was 403 to 1,147 ms, against 90.

**Wrong guesses.** We blamed the watchers' threads, which are no longer nice, and pools that shrink. With both undone, three sales had 11,356 to 15,880 refusals, against 0 to 8,147.

**Cause.** All those refusals came in the sale's first three seconds, and most were `backlogged`. The owner runs out of sockets at about 6,450 calls, so A7 applies.
`Pacing` took each of the show's calls to wait for one of every other object in the queue. But those were 6 to 16 quiet shows, which are gone after a round. So the show was allowed 640 to 1,670 waiting calls, where half a second carries about 13,000.

**Fix.** `Pacing` also averages the share of the turns that a caller gets, over one round of the slots. No caller is behind while that share would clear the whole queue in time.

**Cost.** If many objects become busy at once, they can each take that room until the next tick.

**Tests.** `FewConnectionsTest.aMomentsCallsOfQuietObjectsDoNotShutABusyOne`. `aBusyObjectTakesOnOnlyWhatAStreamOfQuietOnesLeavesIt` guards the other side, and passed before too.

## The runs

These are all the traced sales, on 32 EPYC cores, at the default rate but shorter. Every answer was right, and no buyer gave up. The shorter a run, the more its start weighs, so compare p99s only within a length.

| length | build | 429s | p99, ms | second compilers' cores in second 2 |
|---|---|---|---|---|
| 45 s | 01fc2879 | 8,147; 0; 2,892 | 121; 216; 289 | |
| | with nice watchers' threads, and pools that stay | 12,049; 11,356; 15,880 | 309; 281; 146 | |
| 21 s | 965d927b | 0; 0; 0 | 193; 17; 27 | 2.5; 0.9; 0.8 |
| | **the fix** | 7,660; 0 | 514; 163 | 6.4; 2.4 |
| | the fix, with no checkpoints in the JDK | 0 | 134 | 1.7 |
| 8 s | **the fix** | 5,358; 0; 0 | 1,147; 109; 49 | 5.2; 1.2; 1.4 |
| | the fix, and a rehearsal that is denied connections | 0; 0; 0 | 43; 70; 142 | 1.8; 1.0; 0.9 |

[Two default sales](../coming-back-from-a-fault.md#the-last-audited-runs) then granted every hold with no 429, at a p99 of 60 and 88 ms.

## What is left

This has [since been mended](../the-slow-seconds.md#all-the-changes-together): in three sales, no second had a p99 over 64 ms.

**The first seconds were still worse than the release's.** From the eighth on, a second's p99 is 8 to 50 ms, against 8 to 62.
Both sales that still met 429s were their builds' first on those machines, had rehearsed less than their builds' other runs, and were compiling most. Most of those refusals were for overload, and 2,417 were `backlogged` for a cause that the trace missed.

As a sale opens, its owner's compiled code meets 72 to 180 traps, all over the engine. A handful are at the first denied connection.
A rehearsal that is denied one connection in 200 removed most of that handful, but its waits were within the others' range, so we did not take it.
