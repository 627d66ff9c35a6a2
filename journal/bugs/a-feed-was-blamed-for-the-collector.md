# A correct feed was blamed for the collector's time

**Fixed. Found** at e2ab53f2 in the logs of [the sale among 309 hosts](../the-full-size-with-ranking.md). No answer was wrong.

**How it showed.** Nine small hosts logged "A feed or an authenticator has not returned in time". Each disconnected its 160 watchers of the hot show, and refused that feed for half a minute. They went to other nodes.

**Cause.** All nine stacks are in `System.gc()`, under `StoppableThread.fillsHeap`, under Larkfield's `encodeChanges`. A call that has allocated much while the heap is nearly used waits for a whole collection, to see whether it is filling the heap.
That wait counted against the feed's two seconds, and a small host that is short of CPU needs longer. We suppose that the call was a slow watcher's catch-up, whose changes are decoded at once.
The guard is as old as 2d95dd09. [A history that is kept as bytes](../folding-for-few-watchers.md) makes such a call allocate more, so it may have become likelier.

**Fix.** The wait for a collection that the guard began does not count, for a call's first four. Without that bound, a loop that makes garbage in a full heap would hold its thread for thousands of collections. Authenticators run on the same threads, and gain the same.
A feed was also charged [for all the changes of one call](a-feeds-backlog-was-charged-as-one-call.md).

Turns begin no collection. Their one pause, for a greedy turn's record, has a bound of 2 s of their ten. The other collections (`LeakWatch`, `RetiredLoads`, the rehearsal) run on threads that no limit times.

**Cost.** The other watchers or callers of that thread wait for the collection too, where they waited 2 s at most.
A call that the collector itself stalls for want of memory is still charged for that, since the JVM does not tell.

**Tests.** `HelperThreadTest.theWaitForACollectionIsNotHeldAgainstATask`, in which a timer stands in for the collection. It failed without the fix.
`butATaskThatCausesOneAfterAnotherIsGivenUp` is for the other direction. The sale among 309 hosts was not run again.
