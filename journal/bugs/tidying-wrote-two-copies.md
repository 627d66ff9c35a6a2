# Tidying wrote two copies of the store, and stopped idle nodes

**Fixed.** While a tidying runs, the tables that it replaces are freed at once.

**How it showed.** Three idle nodes held 476 MB each and had 590 MB free, and all stopped in the tidying. A node with less room stayed up, since it did not try. No saved write was seen to be lost.

**Found by** a tester of [the fix that decides whether a tidying fits](tidying-filled-the-disk.md), on real processes at 8d07ee8. fd075b4 had it too.

**Cause.** That fix counts one copy of the tables. But a tidying merges the upper tables, and then rewrites the result with the last level. Dead tables are freed at 128 MB a second, so on a fast disk those of the first pass were still there during the second.

**Fix.** That limit is lifted for as long as the tidying lasts.

**Test.** `TidyingTest.theTablesThatItReplacesAreFreedAtOnceAndNotBitByBit` was seen to fail without the fix. In the tester's case 88 MB were then left at the lowest, and no node stopped.

**Cost.** Freeing a large table can hold up the syncs of a node that is already short.
