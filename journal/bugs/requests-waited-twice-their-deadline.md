# Requests to a shut shard waited for twice their deadline

**Found by** an independent record of clients' requests at 2d95dd09, and then alone on real nodes.

**How it showed.** While a shard had no majority, a fifth of a busy show's requests got their 503 after 12 to 20 s, where ten are promised.

**Cause.** A route looked for overdue requests only at the head of its queue. But a line passes an old request to the tail, behind newer ones of other objects.

**Fix.** The review of late attempts, four times a second, now also ends the overdue and the cancelled ones that have not been sent.

**The same mistake elsewhere.** A read that had waited for a view, and then ran as a turn, began its ten seconds again. It now keeps its first deadline.

**Cost.** None that we know of. The review already walked that queue.

**Tests.** `SharedRoomTest.aRequestThatALineHasKept…` and `ViewReadStoriesTest.aReadThatHasWaitedForAView…`.
