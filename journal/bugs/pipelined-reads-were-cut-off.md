# A running node hung up on clients that pipelined reads

**Found** at 2d95dd09 by an independent record of clients' requests. An earlier record had seen it once, on heaps of 256 MB.

**How it showed.** 15,000 connections each pipelined 400 reads at a node with a heap of 2 GB, while its two peers stood still for four seconds.
2,217 connections, and in a second run 2,642, were closed before their first answer, so their clients were not slow to read. With one read each, all were answered. That breaks P5 and P26.

With 4,000 connections none was closed in silence, but all but one got `Connection: close` before their last answer. Without the pause, those 4,000 got every answer.

**Cause,** by reading. Once a thread's memory is spent, each further connection still gets up to five requests in, so the reserve goes too.
`Connections.evictHolders` then aborts those who hold most, who are the earliest clients, until a third of the memory is free.

**Test.** [pipelined-reads-are-cut-off.py](../../faults/outside/open/slow/pipelined-reads-are-cut-off.py).
