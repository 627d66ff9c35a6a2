# A closed socket delivered a call that had expired

**How it showed.** An independent test of calls dropped the packets to a service for ten seconds. Ten calls timed out and were reported as expired. All ten first reached the service 11 s later.

**Cause.** After a plain close, the kernel goes on repeating what was not acknowledged. On a shared HTTP/2 connection, a stream's reset merely queues behind its request.

**Fix.** A call's socket has a linger of zero, so an abort, or the death of the process, drops those bytes (`CallSockets`). `TCP_USER_TIMEOUT` does so for a process that is paused. A connection whose calls were all answered still closes gently.
An HTTP/2 attempt times out only once a ping shows that its request has arrived. With no reply in 500 ms, the connection takes no more calls, and is aborted when the last of them is overdue.

**What else was considered.** Aborting a shared connection at its first time-out would put all its other calls in doubt.

**What no fix can reach.** A request that the service's host or a proxy has taken in can be acted on at any later time.

**Cost.** An HTTP/2 time-out takes a round trip longer, and up to one more time-out on a connection that is cut off. Services see a reset when an attempt is given up.

**Tests.** `UnreadRequestsTest`, and `ResponseDecodingTest.aTimeOutOnASharedConnectionWaitsForProofThatItsRequestHasArrived` with the one after it.
