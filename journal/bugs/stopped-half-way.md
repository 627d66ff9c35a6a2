# A feed or an authenticator that is stopped can leave shared state half changed

**Fixed where a method empties a field's collection and fills it again. The rest is open, and has no fix that lets the node go on.** It needs code that changes shared state in several steps with no lock,
and that meanwhile runs for over half a minute or is stopped for its memory. No saved write is affected. A [review of the checkpoints](checkpoints-harmed-correct-code.md) found it.

**How it showed.** An authenticator clears a set of revoked tokens, and is made to throw at a [checkpoint](091-greedy-fold.md) while it fills the set again. Later calls admit the tokens that are missing.

**The cause.** A checkpoint throws where the author could not foresee it. It spared only code that may hold a lock, which it knows by the methods on the stack.

**The fix.** It now also spares a method that calls `clear` on a field's collection, or assigns a new collection to a field. A static field counts everywhere.
An object's field counts only under the authenticator, since an object or a feed's copy is dropped once it has thrown. The first attempt spared those too, which would have let an ordinary fold that hoards stop its node again.

**What is left.** Any other way of changing shared state is not seen: a set that is emptied by another method, a flag that is set before its table is filled, a lock that is made by hand, or the one that `ConcurrentHashMap.compute` holds.
An array of over an eighth of the heap is refused even in a method that is spared.

**Why that cannot be closed.** Take two authenticators that have done just the same so far. One will finish its change after one more step, and the other never will. Whatever the node does, it does to both, and it has three choices.

1. It lets them run. Then the second keeps its thread or its memory until the node restarts, so a stranger's requests stop nodes again, as in [092](092-greedy-authenticator.md). And its state is half changed for all other calls meanwhile, with no throw at all.
2. It stops them and keeps their state. That is this bug, for the first. The steps cannot be undone, because they happen in the JDK's classes, which are not rewritten.
3. It stops them and throws their state away. That is a restart, as in the first choice, or a second load of the application in the same process. That would part the authenticator from the static state that it shares with handlers,
   which is another wrong answer, and would leave the first load's threads and native libraries behind.

So a call can be made to fail alone only if its state is fit for others to read at every step. An authenticator must be like that anyway, since it runs on several threads at once.

**What to do.** Build the new state aside, and replace the old in one step. Or take a lock.

**The tests.** In `ApplicationLoaderTest`, `anAuthenticatorThatRefillsItsFieldIsNotStoppedHalfWay` is the case above, and `codeThatRefillsAStaticFieldIsNotStoppedHalfWay` its sibling.
`codeThatIsStoppedLeavesNothingHalfChanged` now empties the set in another method, and is still expected to fail.

**The cost.** Such a method is like a loop under a lock: if it never ends, the node restarts after some dozens of them, and if it hoards, the node dies. Loading a class takes two more passes over its code, which we did not measure.

**A later review.** A tester found that a set from a factory, such as `ConcurrentHashMap.newKeySet()`, was not taken for a new collection, so a revoked token was admitted. The factories of `java.util` now count (`ApplicationLoaderTest.anAuthenticatorThatRefillsItsFieldIsNotStoppedHalfWay`), and that case holds.
