# A destination whose time-out was shorter than its handshake was never reached

**Mended.** A dial now has three seconds at least, and one that outlasts its attempts serves their repeats.

**How it showed.** In a test, a service over HTTPS answered at once, but took 500 ms to greet a connection. With a time-out of 400 ms, no attempt in 50 s reached it.

**Found by** a review, as a lead, which a developer of the clients confirmed.

**Cause.** `Dialer` gave each dial the destination's time-out. That is chosen for an answer, which takes one round trip, while TCP, TLS and the greeting of HTTP/2 take three.

**Fix.** The least time in `Dialer`. Attempts still wait for a connection only for their own time-out. Nothing changes for a time-out of three seconds or more, such as the default.

**Test.** `HttpCallsTest.aHandshakeThatOutlastsTheTimeOutServesALaterAttempt` failed without the fix.

**Cost.** With a shorter time-out, a name's silent address is left for its next one after three seconds, where it was after the time-out. A service that needs more than three seconds to greet still needs a time-out as long.
