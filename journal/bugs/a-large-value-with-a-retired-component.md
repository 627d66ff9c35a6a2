# A large value with a retired component cannot be overwritten

**Open.** The write gets 500 and changes nothing, so no data is lost.

**How it shows.** A cell holds 3 MiB, and a jar retires one of its components. Each `set` of a value as large then fails, as does a turn that removes more than 4 MiB of such entries from a map.

**Cause.** [The old value is copied](040-a-retired-component-was-gone.md) in the same entry as the write, and an entry has at most 4 MiB.

**Way round.** Clear the cell in one turn and set it in the next, or change fewer entries in a turn.

**Tried, and undone.** Copies that did not fit were logged just before the turn, in entries of their own, up to 16 MiB a turn. That lost nothing, but it could exhaust the heap. Found by a tester of the fix:
when 24 objects each removed five such entries of 3 MB, three nodes with heaps of 256 MB died seven times in 90 s. By reading, a turn held its copies in its writes, in its entries and in the overlay, some 45 MB.
The budgets are checked only before a turn, and leave room for one entry of 4 MiB. A lower bound on copies would still double what a turn may overdraw, so a sound fix must reserve their memory first. A 500 is better than a dead node.

**Undoing it did not end every death.** In one run of the same case afterwards, all 24 requests got 500, and one node still ran out of heap. The cause is not known. By reading, a turn gathers up to 8 MiB of writes before it fails.
It has since been [found and mended](evicted-objects-waited-for-a-worker.md).

**Not taken.** A kind of write that moves a row would depend on what it replaces, which no change in the log may. Leaving the copy out would lose the component.

**Test.** `RollbackTest.aLargeValueCanStillBeOverwrittenOnceItsComponentIsRetired`, which is expected to fail.
