# A correct feed was blamed for the collector's time

**Open. Found** at e2ab53f2 in the logs of [the sale among 309 hosts](../the-full-size-with-ranking.md). No answer was wrong.

**How it shows.** Nine small hosts logged "A feed or an authenticator has not returned in time". Each disconnected its 160 watchers of the hot show, and refused that feed for half a minute. They went to other nodes.

**Cause.** All nine stacks are in `System.gc()`, under `StoppableThread.fillsHeap`, under Larkfield's `encodeChanges`. A call that has allocated much while the heap is nearly used waits for a whole collection, to see whether it is filling the heap.
That wait counts against the feed's two seconds, and a small host that is short of CPU needs longer. We suppose that the call was a slow watcher's catch-up, whose changes are decoded at once.
The guard is as old as 2d95dd09. [A history that is kept as bytes](../folding-for-few-watchers.md) makes such a call allocate more, so it may have become likelier.

**To try.** Do not count the collector's time against a call. Give a watcher that is far behind a whole view, or its changes in parts.

**Test.** None yet. It needs a small heap that is nearly used, a laggard, and a collection of over two seconds.
