# A destination whose time-out was shorter than its handshake was never reached

**Fixed,** at the second try. The first fix [expired an approved hold](a-longer-dial-expired-an-approved-hold.md), under a rule for timers that is gone.

**How it showed.** In a test, a service over HTTPS answered at once, but took 500 ms to greet a connection. With a time-out of 400 ms, no attempt in 50 s reached it.

**Found by** a review, as a lead, which a developer of the clients confirmed.

**Cause.** `Dialer` gave each dial the destination's time-out. That is chosen for an answer, which takes one round trip, while TCP, TLS and the greeting of HTTP/2 take three.

**What we tried.** We gave every dial three seconds at least, and one that outlasted its attempts served their repeats. But a silent address then also held a new owner's repeats for three seconds.
Giving the extra time only to the handshake would do the same at an address that accepts connections and then hangs, as a paused process does.

**Fix.** A dial may take twice as long as the last one did, up to 10 s, and never less than the time-out. So the first dial leaves a silent address as soon as before.

**Cost.** While a service stays silent, its dials grow to 10 s. Attempts still end at their time-outs.

**Test.** `HttpCallsTest.aHandshakeThatOutlastsTheTimeOutServesALaterAttempt` fails without the fix.

**A tester's attack on the first fix, at e7fbcd98.** The tester broke it. With a time-out of 400 ms and a silent first address, an approved hold expired after a takeover in 3 of 3 runs, and was paid in 3 of 3 at 50b9371e. A slow handshake was not staged.
