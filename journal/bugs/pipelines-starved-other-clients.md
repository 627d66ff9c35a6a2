# Thousands of pipelining connections starved other clients

**Fixed.**

**How it showed.** Beside 3,000 connections that each pipelined 3,000 requests, an honest client timed out.

**Found by** the attacks in [what a stranger can hold](../what-a-stranger-can-hold.md).

**Cause.** A thread read all that each ready socket had, so a newcomer waited for hundreds of requests of every other connection.

**Fix.** A connection that has brought 16 requests in a row waits for a turn, and each burst gives one turn (`HttpThread`).

Three unrehearsed nodes and the flood shared three cores. The flood asked for a path with no route, three times for 15 s, and the honest client made a new connection ten times a second:

| | the honest client's longest waits | the flood's connections that were closed |
|---|---|---|
| before | 4.9 s, and twice its time-out of 5 s | about 2,100 each time |
| after | 3.1 s while the node was cold, then 0.5 and 0.7 s | none |

**What failed first.** Each waiting connection kept its 16 KiB buffer for half a line. That spent the thread's memory, and all 3,000 were refused. The half line now moves to a buffer of its own.

**Cost.** Two more system calls for each turn. A new connection still waits behind those that connected before it, and their first 2 KiB.

**Test.** `PipelinesTest`.
