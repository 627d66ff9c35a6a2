# Hundreds of slow receivers delay their shard's other messages

**This is open.** When more than 256 pairs of one shard each have a backlog for a receiver that is slow but never stands still, the shard's later messages wait behind them, oldest first. None is lost, repeated or reordered.

**How it showed.** On real processes, beside 300 receivers with 400 messages of 25 ms each, a neighbour's message took 7.7 s. A longer backlog makes it longer.

**Cause.** The index of messages is ordered by age, so each pair that [overflows](060-a-slow-receiver.md) reads past the rows of all the others. That is why only 256 may.

**What was tried.** Shrinking the pairs' shares raised the limit from about three dozen. Lifting it needs an index by pair, which changes the stored layout, and was not attempted.

A second attempt failed too. In the test's own setting, with 350 receivers that share one thread and 80 s of work, the neighbour's message took 32 s. Setting aside the slow pairs that find no overflow changed nothing,
and allowing 2,048 overflows made it 31 s. With 200 receivers it took 18 s, so the limit of 256 is not the only cause, at least when receivers must wait for a thread.
We think that each pair then has less than its share of the window, and never looks slow at a tick, so none makes way. Both changes were undone.

**Test.** `BusyPairsTest.hundredsOfSlowReceiversDoNotHoldUpANeighbour` is expected to fail.
