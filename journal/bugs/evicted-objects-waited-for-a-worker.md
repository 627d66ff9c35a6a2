# Evicted objects waited for a worker, and exhausted the heap

**Fixed.** A worker leaves an object whose mailbox is empty at once, and no longer sends it to the back of the workers' queue.

**How it showed.** Found by a tester of [large retired values](a-large-value-with-a-retired-component.md), on real processes. 24 objects each got one request that read several values of 3 MB, and failed. A node with a heap of 256 MB died.

**Cause.** It had nothing to do with retired values. A heap dump showed eleven objects that had been evicted, and still held 13 MB of cache each. After a turn of over 2 ms, or a large result, an object gave way to the others, even if it had no event left.
It was then evicted, and so no longer counted, but its task kept it alive until a worker came to find the mailbox empty. That was after the slow turns of all the others.

**Tests.** The first two cases of `EvictionTest` fail without the fix. With this fix alone, the tester's case had no death in one run.

**Cost.** One more look at the mailbox for each slice of 2 ms.

**Overdue requests do not do the same,** although we had thought so by reading. They are taken from a mailbox only while a turn is running, and its worker then finds the mailbox empty and leaves.
An object that is waiting for a worker keeps its requests, and is still counted. Two further cases of `EvictionTest` show both, and passed with no change.
Only a turn that ends within the very tick that refuses them can leave its object in the workers' queue, once.

**A tester's attack, at 8d07ee8.** The tester ran the heap case once with 32 objects and heaps of 256 MB, and all 32 requests succeeded and no node died. The tester read `leaveIfEmpty` for a lost wake-up and found none. The tester did not try the case of overdue requests above.

**A tester's attack, at e7fbcd98.** The tester only read the two added tests, which changed no earlier one.
