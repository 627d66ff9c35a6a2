# A stopping node closed its last requests without an answer

**Fixed.** A request that outlasts the three seconds of the drain gets 503 `unavailable`, and the last answer on its connection has `Connection: close`.

**How it showed.** Found by a tester of the core. When all nodes got SIGTERM at once, or a node's shards had no majority, the requests in hand were closed unanswered, although many were later saved.

**The cause.** A request may wait ten seconds, and the drain gave up after three. Nothing answered what was left.

**The fix.** `HttpServer.drain` answers the rest itself. An exchange keeps its first answer, so the service's own is dropped if it comes after all. The 503 says that the request may or may not take effect, which is true.

**The test.** `HttpServerTest.requestsThatOutlastTheDrainAreAnsweredWith503`, which was seen to fail without the fix.

**The cost.** Such a stop takes up to half a second longer.

**A tester's attack, at 32e6737.** The tester stopped one node, all nodes, and a node without a majority, twice each, under clients that pipelined 1, 8 and 300 keyed writes; every saved write had got 200 or 503, every connection ended with `Connection: close`, no 200 was lost, and the repeats that the tester sampled ran once.
