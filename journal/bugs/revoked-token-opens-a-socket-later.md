# A pipelined handshake opened long after its check

**Found by** an independent test of the guards. Behind a reply that was deferred for 150 s, a socket opened with a token that had been revoked meanwhile.

**Cause.** The caller was checked on arrival, and the lease began at the upgrade.

**Fix.** `Line` serves a handshake only once all earlier answers have left. That needs no second check and no time stamp.

**Cost.** None: it could not have opened sooner.

**Test.** `AuthenticationTest#aHandshakeIsJudgedOnlyOnceTheAnswersBeforeItHaveLeft`.
