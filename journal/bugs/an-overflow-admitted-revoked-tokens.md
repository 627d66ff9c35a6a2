# A stack overflow in the authenticator admitted revoked tokens

**Fixed.**

**How it showed.** An authenticator overflowed its stack half way through refilling its set of revoked tokens. The node used the half-filled set until its next reload, up to a minute later.

**Found by** [a review of the reloads](../attacking-the-fixes.md).

**Cause.** A stop pauses until its load is replaced. An overflow cannot be paused, and nothing waited for the reload after it.

**Fix.** An overflow within a call of the authenticator spoils its load, even if it is caught or wrapped. Later calls wait for the next load, which comes within a second, and those that ran beside it are made again (`SoundAuthenticator`).
The JVM releases an overflow's locks before anything can catch it. So an answer also waits for the calls that were running as it ended.

**Cost.** Calls on different threads wait for each other's ends. A token that overflows the stack now holds up other callers for a reload. Like a stop, it counts towards the restart of a node whose application's threads keep 256 loads.

**What is left.** That wait ends after about a fifth of a second, or one hanging call would stop all threads. So a call that is slower than that and then overflows can let another in while it unwinds. No test reaches that moment.

**Test.** `CheckpointsIT.noCallerIsJudgedByWhatAnOverflowLeftHalfChanged`.
