# A running node hung up on clients that pipelined reads

**Found by** an independent record of clients' requests at 2d95dd09, and repeated by a second on a default heap.

**How it showed.** 15,000 connections each pipelined 400 reads while a node's peers stood still. Over 2,000 were closed before their first answer, though none was slow to read.

**Cause.** Once the memory for requests and its reserve were gone, the node closed the largest holders until a third was free. Those were the early, well-behaved pipelines.

**Fix.** Such a client loses only the rest of its pipeline. Its first request is answered with `Connection: close`, which tells it to send the others again. Those are reads, or have not begun.
A client that keeps nobody waiting is closed only if all of that leaves half of the reserve in use.

**Cost.** None that we know of. Single requests that fill the reserve by themselves still get their connections closed.

**Test.** `HttpServerTest.pipelinesThatUseUpTheReserve…`.
