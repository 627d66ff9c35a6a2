# A short time-out slowed the dials

**Fixed.** A connection that the node itself gives up does not count as one that the service turned away.

**How it showed.** Found by a tester of the outside calls, by reading. With a time-out of under a second, over HTTP/1.1, each first call that timed out on a connection slowed its pool to one dial in 100 ms.

**Cause.** A connection that ends within a second, with no word from the server, was taken for a rejection, whichever end had closed it.

**Fix.** `Http1Connection` notes when it closes a sound connection to be rid of a call.

**Test.** `ResponseDecodingTest.oneThatIsResetWasRejectedButNotOneWhoseCallSoonTimedOut`.

**Cost.** None.

**Without the fix.** With that note taken out, the test failed.
