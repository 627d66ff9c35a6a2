# Checkpoints could harm a correct application

The sparing of methods that this file describes has since given way to [reloading the application](../reloading-after-a-stop.md).

**Fixed.** A [checkpoint](091-greedy-fold.md) no longer throws in code that is only late, that holds a lock, or that meets a heap which others have filled.

**How it showed.** A review found these, and showed each with a unit test.

- An authenticator that was late once threw in its next loop. If it was refilling a shared set of revoked tokens, even under a lock, the set stayed half empty, and later calls would admit those tokens.
- With 22/32 of the heap in use, any call that made a 64th of the heap in garbage was stopped, though it kept none.
- `readAllBytes` bypassed a stream's own version of that method, so the same code could read other bytes in an authenticator than in a handler.
- A library could not read its version from its package, a class lost its signers, and one from a folder gave the wrong location.

In the other direction, `new long[a][b]` met no checkpoint.

**The cause.** A throw at a place that its author could not foresee is as unsafe as `Thread.stop` was, and it came after only two seconds, which a busy machine can cost any code.

**The fix.** A late call has half a minute more before it is stopped. A loop never throws while the stack holds an application's method that takes a lock: one that is `synchronized`,
has such a block, or calls any `unlock`. A full heap counts against a call only if it has grown during that call. A huge array was still refused under a lock, until [a later fix](stopped-half-way.md) replaced these guesses with one rule.

**What we rejected.** The JVM can say which locks a thread really holds, but for those of `java.util.concurrent` it walks the whole heap in a pause, which a stranger could set off every two seconds.

**What is left.** Shared state that is changed in several steps with no lock can still be left half changed, by a call that runs for over half a minute or is stopped for its memory. That is [still open](stopped-half-way.md).

**The tests.** `ApplicationLoaderTest`, from `codeThatIsOnlyLateFinishesWhatItBegan` to `aClassKnowsItsVersionAndWhereItCameFrom`, and `FullHeapTest`.

**The cost.** A stranger who can make the authenticator spin keeps about 15 threads busy for each HTTP thread, at the lowest priority. A loop under a lock is as it was before there were checkpoints:
if it never ends, the node restarts after 64 of them, and if it hoards, the node dies. A restart gives no wrong answer, and a half-changed table can.

**Review.** Three kinds of lock were not seen, and code under each was stopped half way: a wrapper that a `try` closes, a `Semaphore`, and a synchronized collection that runs a lambda.
All three are now spared (`codeThatHoldsALockIsNotStoppedHalfWay`). Sparing every method that calls something with "Lock" in its name spared too much, so it must also call a `close`.
The spin test's grace of zero changes only when the throw comes, and the test after it holds that the real grace is not zero.
