# A stack overflow in the authenticator admitted revoked tokens

**Fixed.**

**How it showed.** An authenticator overflowed its stack half way through refilling its set of revoked tokens. The node used the half-filled set until its next reload, up to a minute later.

**Found by** [a review of the reloads](../attacking-the-fixes.md).

**Cause.** A stop pauses until its load is replaced. An overflow cannot be paused, and nothing waited for the reload after it.

**Fix.** An overflow within a call of the authenticator spoils its load, even if it is caught or wrapped. Later calls wait for the next load, which comes within a second, and those that ran beside it are made again (`SoundAuthenticator`).
The JVM releases an overflow's locks before anything can catch it. So an answer also waits for the calls that were running as it ended.

**Cost.** Calls on different threads wait for each other's ends. A token that overflows the stack now holds up other callers for a reload. Like a stop, it counts towards the restart of a node whose application's threads keep 256 loads.

**Slow calls.** That wait ends after about a fifth of a second, or one hanging call would stop all threads. So a slower call that then overflowed could let another in for as long as it unwound.
A neighbour of a slow call now reads the JVM's own count of overflows, which rises before any frame is unwound (`Overflows`). If it has risen, the load is spoiled.

| option | result |
|---|---|
| a handler in most of the application's methods, which notes the overflow | Built first. It missed an overflow wholly within a lock of the JDK's, and is deleted |
| wait for every slow call | One hanging call would stop all threads |
| reload for every slow call | A slow refresh of revoked tokens would never be used |
| a canary half way down the thread's stack | Not built: it needs native code for each system |
| the count in `VM.info` | Chosen. A reading took 1.4 to 1.8 ms in an empty JVM |

**What the count costs.** Nothing while no call is slow, but for one reading at each load. Beside a slow call that is blocked, one reading serves, since its thread's CPU time and allocation stand still.
Beside one that computes, every call pays for a reading. Allocation alone would spare most of those, but the JVM allocates the error before it counts it.
The count names no thread, so any overflow since the last reading brings a reload beside a slow call.

**An overflow that a future swallows** [was mended later](a-throw-admitted-revoked-tokens.md).

**Tests.** `CheckpointsIT.noCallerIsJudgedByWhatAnOverflowLeftHalfChanged` and, in `ReloaderTest`, `nobodyIsJudgedByWhatASlowCallLeavesAsItOverflows` and `norIfItOverflowsWhollyWithinALockOfTheJdks`.
