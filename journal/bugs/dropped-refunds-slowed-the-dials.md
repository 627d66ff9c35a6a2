# Refunds that the provider hung up on starved charges of connections

**Mended.** While a service hangs up on calls over connections that it had accepted, a new connection that it closes no longer slows the dials.

**How it showed.** Over HTTP/1.1, a provider read each refund and closed its connection. The node then made about 38 attempts a second in all, and 1,772 of 2,000 holds expired.

**Found by** a tester of the calls, on real processes at fd075b4.

**Cause.** A new connection that ends with no word looks like [a service at its limit](a-short-time-out-slowed-the-dials.md), so each such refund brought the pool back to ten dials a second.

**Fix.** `DialLimit` stops drawing that conclusion once the service has hung up on an old connection too, until 64 calls in a row have been answered.

**Tests.** `HttpCallsTest.butOneThatHangsUpOnSomeCallsIs` failed without the fix, and `DialLimitTest` has the return to the limit. The tester's case now holds.

**Cost.** A service that is at its limit, and also hangs up on calls, is dialled as often as calls fail. A pool that has never had an answer cannot tell the two apart, and stays slow until its first.
