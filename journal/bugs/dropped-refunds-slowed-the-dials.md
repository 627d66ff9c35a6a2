# Refunds that the provider hung up on starved charges of connections

**Mended.** A path on which a service keeps hanging up, while it answers another, no longer slows the dials.

**How it showed.** Over HTTP/1.1, a provider read each refund and closed its connection. The node then made about 38 attempts a second in all, and 1,772 of 2,000 holds expired.

**Found by** a tester of the calls, on real processes at fd075b4.

**Cause.** A new connection that ends with no word looks like [a service at its limit](a-short-time-out-slowed-the-dials.md), so each such refund brought the pool back to ten dials a second.

**What we tried first.** Closing a new connection stopped counting while the service also hung up on old ones. A tester broke that both ways, with [a provider that has no keep-alive](dropped-refunds-without-keep-alive.md) and with [one that was really full](hang-ups-undid-the-dial-limit.md).

**Fix.** `HangUps` goes by the call's path, without the parts that vary. A path on which connections are closed again and again, while another is answered, is taken to be the cause, and slows no dial.

**Tests.** `HttpCallsTest.butOneThatHangsUpOnSomeCallsIs` failed without the fix, and `HangUpsTest` has the rule's limits.

**Cost.** A pool that has never had an answer cannot tell the two apart, and stays slow until its first. So it does if the service hangs up on some calls of the very path that it answers.

**A tester's attack, at 8f615c05.** The tester reran both of the tester's cases once, and all 2,000 and 8,000 holds were paid; the tester read HangUps and staged nothing new.
