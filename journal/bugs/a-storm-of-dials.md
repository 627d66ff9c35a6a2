# A service at its limit met a storm of dials

**Fixed.** After a connection is turned away, a pool dials once in the next 100 ms, and four times as often in each interval that passes without another (`DialLimit`).

**How it showed.** A service that accepted connections and closed them at once was dialled again at once, and each such dial could fail a call that an open connection would have carried.

**Found by** [the work on batches](../the-work-on-batches.md).

**Cause.** Only a dial that failed made the pool pause, and these succeeded. A destination that is wholly dead was never the trouble, since `Dispatcher` slows to 50 attempts a second when nothing is answered.
But a service at its limit still answers on its open connections, and so never counted as down.

**Test.** `HttpCallsTest.aServerThatAcceptsAndClosesIsNotDialledAgainAtOnce`, and `DialLimitTest`.

**Cost.** A pool takes about 0.6 s after the last rejection to dial freely again.

**Review.** Any connection that ended without an answer counted as a rejection, also one whose call timed out, or that the server closed for being idle. So a service that had hung would be dialled slowly for a whole time-out after it had recovered.
Now only an end within a second of opening counts (`ResponseDecodingTest.onlyAConnectionThatEndsUnansweredSoonAfterItOpenedWasRejected`).
