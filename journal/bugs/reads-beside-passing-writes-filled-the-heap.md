# Reading a map that was only appended to exhausted the heap

**Found by** an independent test of the object engine at 2d95dd09, from reading and then on real nodes.

**How it showed.** After a small write, a turn added up a map of 400 MB a `get` at a time, and killed an owner with 256 MB.

**Cause.** While a table's writes pass through a ring, rows that were read joined the ring, and stayed until the store had the last write. That cannot happen within a turn.
An [earlier fix](gets-after-a-write-exhaust-heap.md) had mended the same mistake in another structure, and had left a third: nothing at all was evicted while the store lacked a range deletion.

**Fix.** One rule: what was read can always be evicted, or else is not kept.

- A table whose writes pass keeps no further read once the cache is full. Its reads then go to the store, which soon ends the passing.
- Range deletions no longer hide behind the known ranges, which eviction must be free to forget. `PendingClears` keeps the store from being asked about them. That removed four special cases from `Tables`.

We did not end the passing at the first read over the bound, as the finder suggested. On a node that is short of memory every stray read of a hot table would then copy its whole ring.

**Cost.** Up to 1,024 reads of such a table go to the store one by one, without reading ahead.

**Test.** `BoundedReadsTest` has seven ways of writing a map, five things that the store may lack, and six ways of reading.
