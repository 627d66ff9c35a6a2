# After a resume, a later timer passed one that needed another jar

**Mended.** A replay now waits at a parked timer that needs another jar, as an object that was never suspended does.

**How it showed.** An object had a timer that would have cancelled a later one. It was suspended, the release was rolled back, and it was resumed. The first timer stayed parked, and the second fired, for good. No node failed.

**Found by** a tester of the operator's tools, on real processes at fd075b4.

**Cause.** [An earlier fix](a-retry-waited-for-another-jar.md) passed over such timers, before their order was a promise on this path.

**Fix.** `Replay` passes over only messages.

**Test.** `RollbackTest.noTimerPassesAParkedTimerThatNeedsAnotherJar` failed without the fix. The earlier fix's test asserted that a later timer fires, which was this bug. It now has only its message, with the same assertions.

**Cost.** Such an object refuses requests until the jar comes, or an operator drops the timer.

**A tester's attack, at 8d07ee8.** The tester read it, and saw its unit test fail with the fix taken out. Its one rerun of the earlier case was cut off by its own limit of 85 s, so the tester has no verdict from real processes.
