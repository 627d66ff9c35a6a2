# A `catch` or a `finally` let one request end a node

**Fixed** by [reloading the application](../reloading-after-a-stop.md) before any stop. The rest of this file tells of the earlier fixes, whose code and tests that replaced.

**Fixed where no lock is in sight.** Such code now gets an `OutOfMemoryError` when the heap has no room for it, and its `catch` and its `finally` run. Under a lock it still ends the node.
This was a regression of [the fix for half-changed state](stopped-half-way.md). A tester of that fix found it.

**How it showed.** An authenticator made an array of the length that a token named, within a `catch (Throwable)` that counted failures. One request to each of three nodes ended all three. fd075b4 had answered 401.

**The cause.** A stop passes every `catch` by, so code that counts on its `catch` or its `finally` is spared it. Nothing else stood between that code and the end of the heap, and a node exits at the JVM's own `OutOfMemoryError`.

**The fix.** Where a checkpoint would have stopped such code for its memory, it asks whether what survives a collection, and what the code needs next, exceed seven eighths of the heap.
If so, it throws an ordinary `OutOfMemoryError`, which the JVM does not exit for (`StoppableThread.saveHeap`). The thread is not used again, and a feed's copy is dropped and barred even if it caught the error.
Code that is only late still gets nothing, so a refresh that stalls still ends and clears its flag.

**What we rejected.**

- The error at an eighth of the heap, where other code is stopped. A correct refresh that needs more would swallow the error each time, and serve its old list of revoked tokens for ever.
- The error everywhere, as in any JVM. It would release a lock over what is half changed, which is a wrong answer where the node's death is only a delay. So there is none in a class's initializer, in a refill, or in a method that may hold a lock (`FragileMethods.mayHoldLock`).
  That guess is wide: a monitor, a call such as `unlock`, `release` or `compareAndSet`, a `close` of anything but a stream, or the setting of any flag.
  At first it took the flag that each stream sets for a lock, so the JDK's methods now count only if they also clean up at a throw (`theFlagsOfAStreamAreNotTakenForALock`, which failed before).
- Parking the thread for good. That is the pause that never ends, which left a flag set and revoked tokens admitted.

**What is left.**

- A builder that doubles without end still ends the node, since [guessing its next step harmed correct code](a-refresh-that-fitted-got-an-error.md).
- Code that is spared a stop, and that the guess takes to hold a lock, still ends the node. So can several calls at once that each find room, or one whose array fits and is then copied by the JDK.
- A lock that the guess misses, such as a count, or a flag that only other methods set, is released by its `finally` or after its `catch`. If the code was changing shared state in place when it ran out of heap, others then see that half changed, where the node used to die.
  The same code does that in any JVM, and here at any exception. No guess can see every lock, and the only other choice is to let a stranger end nodes through every `finally`. `anErrorReleasesNoLockOverWhatIsHalfChanged` is expected to fail.

**The tests.** In `ApplicationLoaderTest`: `aHugeArrayIsRefusedUnderACatchOfEverything`, `aHugeArrayIsRefusedUnderAFinallyWhichRuns`, `aThreadWhoseErrorWasCaughtServesNobodyElse`, and `aCatchOfEverythingGetsAnErrorOnlyWhereTheHeapWouldRunOut`, which fills a real heap.
Each failed with the error taken out. `aCatchOfEverythingAroundALockLetsNoErrorLeaveItHalfWay` failed with the guess taken out, and `aCatchOfEverythingGetsNoErrorForAnArrayThatFits` with the error thrown at an eighth.
`CheckpointsIT.oneThatCatchesEverythingGetsTheErrorAndGivesItsOwnAnswer` shows it on real nodes. The tester's case now gets 401 from all three nodes, and the cases of the skipped `catch` and of `flatMap` still pass.

**The cost,** which we did not measure. Each class is searched once more as it loads. Such code waits for a collection when it asks for a large array that the garbage leaves no room for, and it cannot use the last eighth of the heap.

**A tester's attack, at ea777e01.** The original case got 401 from all three nodes and a stalled refresh still recovered, but a correct refresh that fitted the heap (streaming seven growing logs, or buffering 70 MB of a 384 MB heap) got the error every time and admitted a revoked token, in 2 of 2 runs each, where 50b9371e refused it; feeds were not tried.
