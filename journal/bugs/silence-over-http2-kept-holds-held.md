# Silence over HTTP/2 kept holds held

**Found by** an independent test of calls. The link to the provider dropped every packet, and 4,925 of 4,992 holds were still held 20 s after their time.

**Cause.** Once all its calls are overdue, a connection is aborted. That failed every write which the full socket had not taken, and a failed write counted as a broken attempt, which is doubt.

**Fix.** However the stream of an overdue call ends, the call has timed out, unless a response had begun. And calls [no longer wait in Netty](woken-owner-sends-cancelled-calls-over-http2.md), so most of these end as unsent.

**Cost.** None.

**Test.** `WaitingBytesTest.aFullSocketTakesNoMoreCallsAndItsSilenceIsNoBreak`. In the original case, every hold expired on time.
