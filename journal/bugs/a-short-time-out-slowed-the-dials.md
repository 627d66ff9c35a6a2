# A short time-out slowed the dials

**Fixed.** A connection that the node itself gives up does not count as one that the service turned away.

**How it showed.** Found by a tester of the outside calls, by reading. With a time-out of under a second, over HTTP/1.1, each first call that timed out on a connection slowed its pool to one dial in 100 ms.

**Cause.** A connection that ends within a second, with no word from the server, was taken for a rejection, whichever end had closed it.

**Fix.** `Http1Connection` notes when it closes a sound connection to be rid of a call.

**Test.** `ResponseDecodingTest.oneThatIsResetWasRejectedButNotOneWhoseCallSoonTimedOut`.

**Cost.** None.

**Without the fix.** With that note taken out, the test failed.

**A tester's attack, at fd075b4.** With a time-out of 100 ms and 400 calls a second, half of whose attempts took 90 to 115 ms, all 8,000 calls were answered without a backlog, each once and with its own answer, over HTTP/1.1 (1,465 dials) and h2c. The fix holds. Its sibling does not: if it is the service that closes the connections of one kind of call, dials still fall to ten a second and healthy calls starve. TLS was not tried.
