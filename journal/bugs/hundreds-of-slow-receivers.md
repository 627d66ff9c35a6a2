# Hundreds of slow receivers delayed their shard's other messages

**Since ended by [a queue for each sender](../messages-in-their-senders-queue.md).** What follows is the earlier fix, whose code is gone.

**Fixed for hundreds, and open for many thousands.** Up to 4,096 slow pairs of one shard now make way for its other messages. Beyond that, or when each has only a message or two in the window,
later messages still wait behind them, oldest first. None is lost, repeated or reordered.

**How it showed.** Found by a review of the fix of [060](060-a-slow-receiver.md). On real processes, beside 300 receivers with 400 messages of 25 ms each, a neighbour's message took 7.7 s. A longer backlog made it longer.

**There were three causes.**

1. Only 256 pairs could overflow, since each read past the rows of all the others.
2. The window reached a later message only by loading every row before it, a page at a time, and spilling it again. Each page waited for a worker, behind the slow receivers' turns.
3. Once receivers waited over a second for a thread, they looked stuck, and only 16 stuck pairs may overflow.

**The fix.** The pairs that want more rows share one scan (`ReadBack`), of which four may be under way (`ReadBacks`), so 4,096 may overflow. A page passes over the rows of the pairs that overflow on the worker, up to 64 pages' worth (`PairSieve`).
A pair that looks stuck, but has several messages in flight, overflows like a slow one. The stored layout is the same.

**What failed first.** Setting aside the slow pairs that found no overflow changed nothing, and neither did allowing 2,048 overflows. Both left the second cause: 40,000 rows were 51 pages, and each page took a round of all the receivers.

**Tests.** `BusyPairsTest.hundredsOfSlowReceiversDoNotHoldUpANeighbour` fails without the sieve, and `andTheirBacklogIsReadOnlyAFewTimesThoughEachOfThemOverflows` fails if each pair reads for itself. `ReadBackTest` checks the shared scan.
`MessageStormTest` guards the order, and fails if the sieve leaves out a row that no overflow covers. It passed 600 seeds, and 30 with fifteen times as many messages in each step.

**Cost.** A pair's read may wait for one of four others. After a takeover, an inherited backlog of over 62,500 messages is still passed a plain page at a time, since its senders are charged for it as it is loaded.

**What is open.** `BusyPairsTest.norDoMoreReceiversThanTheWindowHasRows` is expected to fail. Each pair that overflows keeps a little in memory, so there must be a limit. Lifting it needs an index by pair, which changes the stored layout.

**A tester's attack, at 2324d62.** On real processes the tester sent 143,760 numbered messages from four senders to 600 slow receivers, one of them suspended, while the owner was killed twice, paused and stopped, and all arrived once and in order. A neighbour's message took under 0.1 s beside 2,000 senders to a suspended receiver and beside 1,500 senders to a slow one. After the takeovers of the first run it took 13 s or over 15 s, which may be the documented cost of a backlog over 62,500, and its two tries at a smaller inherited backlog gave no result.
