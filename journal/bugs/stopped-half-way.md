# A feed or an authenticator that is stopped can leave shared state half changed

**Fixed** by [reloading the application](../reloading-after-a-stop.md) before any stop. The rest of this file tells of the earlier fixes, whose code and tests that replaced.

**Fixed for code that is thread-safe. For code that shows other threads its half-made changes anyway, it is open, and no runtime can make its answers right.**
It needs code that runs for over half a minute, or is stopped for its memory, or whose turn is given up. No saved write is affected. A [review of the checkpoints](checkpoints-harmed-correct-code.md) found it.

**How it showed.** An authenticator clears a set of revoked tokens, and is made to throw at a [checkpoint](091-greedy-fold.md) while it fills the set again. Later calls admit the tokens that are missing.

**The cause.** A checkpoint throws where the author could not foresee it. It spared only code that seemed, by the names that it called, to hold a lock. A later review found that correct code was still harmed in five ways:

- A lock made by hand, such as a flag that a `finally` clears, was released over the half-changed state. So was one that a `try` closes, unless its name said "lock".
- So was a lock of the JDK's that is held around the application's function, as in `ConcurrentHashMap.compute` and `CopyOnWriteArrayList.removeIf`.
- A `catch` ran, and went on as if the change had been made. Reflection turns the stop into an exception that ordinary code catches.
- A huge array was refused even under a lock.
- The thread was used again, so the next caller met its half-changed thread-locals, which need no lock at all.

**The fix** is one rule in place of the guesses: *to other threads, a stop looks like a pause that never ends.* Thread-safe code gives no wrong answer when a thread pauses, however long, so it gives none after a stop.

- A stop releases nothing. No checkpoint throws while a method is running that is `synchronized`, or has such a block or a `finally`. The JDK's methods are judged by their class files, and there a `catch` of `Throwable` counts too (`FragileMethods`).
- A stop runs nothing. Each `catch` in the application's classes begins with a checkpoint that throws the stop on.
- The thread ends, and the rest of its batch of requests goes to a new one.

The guesses remain only to spare more. One spares what calls `unlock`, or has a `try` that closes anything but a stream, since a stop would leave that held for good.
The other spares a method that calls `clear` on a field's collection, or assigns a new one to a field. A static field counts everywhere. An object's field counts only under the authenticator, since an object or a feed's copy is dropped once it has thrown.
A tester found that this missed factories such as `ConcurrentHashMap.newKeySet()`, which now count. A tester of the clients then found that it missed a set from a library, or one that passes through a local variable.
So any assignment to a field of a collection's type counts too, if the method calls anything afterwards. Such a method can no longer be stopped if it spins or hoards.

**Testers broke that rule in three ways,** and each is mended. [A skipped `catch` admitted revoked tokens](a-skipped-catch-admitted-revoked-tokens.md), [also from a method of its own](a-catch-in-another-method-was-skipped.md), and [nothing was stopped within `flatMap`](nothing-was-stopped-within-a-flat-map.md).
The last mend for a `catch` let one request to a greedy authenticator end its node, until such code was given [an error that it can catch](a-catch-shielded-a-greedy-authenticator.md).

**What is left** is code that changes shared state in several steps while nothing keeps other threads from reading it, such as a set that one method empties and another fills.

**Why that cannot be closed.** Such an authenticator admits a revoked token whenever another thread asks in the middle of the change, with no stop at all. By the time that it is stopped for being late, it has done so for half a minute.
Only running one call at a time would prevent that, and then one call that blocks shuts out every client. What a stop adds is that the state stays so until the next change. Take two authenticators that have done just the same so far, of which one will finish and the other never will. The node can do three things, each to both:

1. It lets them run. The second keeps its thread or its memory until the node restarts, and its state is half changed meanwhile.
2. It stops them and keeps their state, as it does.
3. It stops them and throws their state away, by a restart. That shortens the wrong answers without preventing them, and lets a stranger's token restart node after node, which is [092](092-greedy-authenticator.md) again, also for applications that share nothing.
   A second load of the application in the same process would part the authenticator from the static state that it shares with handlers, which is another wrong answer.

We weighed restarting only if the call has written to something shared, and did not build it. The writes happen in the JDK's classes, which are not rewritten, and a fold's own list looks just like a shared one.
A sound guess would say yes for nearly every library, and so be the third choice.

**What to do.** Build the new state aside, and replace the old in one step. Or take a lock, and release it in a `finally`.

**The tests.** In `ApplicationLoaderTest`: the last five cases of `codeThatHoldsALockIsNotStoppedHalfWay`, `aStopRunsNoCodeThatCouldShowOthersWhatIsHalfChanged` and `aHugeArrayIsNotRefusedUnderALock`.
For thread-locals, `AuthenticationTest.theNextCallerDoesNotMeetTheThreadLocalsOfACallThatWasStopped` and `WatchdogTest.theThreadOfAStoppedTurnTakesItsThreadLocalsWithIt`. Each failed without the fix.
The refills are `anAuthenticatorThatRefillsItsFieldIsNotStoppedHalfWay` and `codeThatRefillsAStaticFieldIsNotStoppedHalfWay`. For what is left, `codeThatIsStoppedLeavesNothingHalfChanged` is expected to fail.

**The cost** is availability, and only where the application has a flaw. Less code can be stopped, since libraries have many a `finally`. If such code never ends, the node restarts after some dozens of calls, and if it hoards or asks for a huge array under what may be a lock, the node dies.
What only a `catch` would have given back stays taken after a stop, and a stream stays open until it is collected. Each stop costs a new thread, and each `catch` one comparison. We measured none of these.

**A tester's attack, at 8f615c05.** The flatMap case now passes, but the mend for a skipped catch broke in 2 of 2 runs each once the catch or the clearing of the flag was moved into a helper (revoked tokens admitted), and a catch that counts failures now lets one request end a node; fd075b4d has neither.
