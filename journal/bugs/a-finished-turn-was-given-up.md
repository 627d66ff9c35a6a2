# A turn that had ended was given up, and its event had two outcomes

**Fixed.** A worker now takes its letter off the mailbox before it hands the result back.

**How it showed.** In a test, a worker stalled just after a turn that wrote nothing, while the result waited at the gate, and its object was suspended. The gate released the outcome, and the event was also delivered again.

**Found by** [the work on batches](../the-work-on-batches.md).

**The cause.** The mailbox named a letter as current until the worker took the next, and an event behind the gate still counts as unfinished. So the count matched, and `giveUpTurn` took the turn for a stuck one.

**The test.** `QuarantineTest.aTurnThatHasEndedIsNotGivenUpThoughItsWorkerStallsAndItsObjectIsSuspended`. The cost is one more uncontended lock in each turn.
