# A stack overflow in the authenticator admitted revoked tokens

**Fixed, but for an instant after a slow call overflows wholly within the JDK.**

**How it showed.** An authenticator overflowed its stack half way through refilling its set of revoked tokens. The node used the half-filled set until its next reload, up to a minute later.

**Found by** [a review of the reloads](../attacking-the-fixes.md).

**Cause.** A stop pauses until its load is replaced. An overflow cannot be paused, and nothing waited for the reload after it.

**Fix.** An overflow within a call of the authenticator spoils its load, even if it is caught or wrapped. Later calls wait for the next load, which comes within a second, and those that ran beside it are made again (`SoundAuthenticator`).
The JVM releases an overflow's locks before anything can catch it. So an answer also waits for the calls that were running as it ended.

**Cost.** Calls on different threads wait for each other's ends. A token that overflows the stack now holds up other callers for a reload. Like a stop, it counts towards the restart of a node whose application's threads keep 256 loads.

**Slow calls.** That wait ends after about a fifth of a second, or one hanging call would stop all threads. So a slower call that then overflowed could let another in for as long as it unwound.
The application's code now notes an overflow before each `finally`, before it leaves a `synchronized` block, and as it leaves each method (`OverflowNotes`). That takes no call, so it needs no stack.
If any overflow has been noted since a slow call began, its neighbour takes the load for spoiled.

We rejected a reload for every slow call, since a slow token service would then never be waited for. A call in the `finally` itself could overflow again.

That costs a handler in most methods, which we did not time. A note does not name its thread, so a handler's overflow beside a slow call also brings a reload.

**What is left.** An overflow that has no frame of the application's inside its lock, as within one call of a synchronized collection, is noted only at the next such frame.
`ReloaderTest.norIfItOverflowsWhollyWithinALockOfTheJdks` holds a thread between the two as a stream closes, and is expected to fail.
Closing that gap needs a note in each lock of the JDK's, or a wait for every slow call, and one hanging call would then stop all threads. We built neither.

**Tests.** `CheckpointsIT.noCallerIsJudgedByWhatAnOverflowLeftHalfChanged` and `ReloaderTest.nobodyIsJudgedByWhatASlowCallLeavesAsItOverflows`.
