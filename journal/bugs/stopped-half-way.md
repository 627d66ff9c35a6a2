# A feed or an authenticator that is stopped can leave shared state half changed

**Open.** It needs code that changes static or shared state in several steps with no lock, and that meanwhile runs for over half a minute or is stopped for its memory. No saved write is affected.

**How it shows.** An authenticator clears a set of revoked tokens, and is made to throw at a [checkpoint](091-greedy-fold.md) while it fills the set again. Later calls admit the tokens that are missing.

**The cause.** A checkpoint throws where the author could not foresee it. It spares [code that may hold a lock](checkpoints-harmed-correct-code.md), which it knows by the methods on the stack.
It does not know a lock that is made by hand from a flag, or the one that `ConcurrentHashMap.compute` holds, and it refuses an array of over an eighth of the heap even under a lock.

**Why it stays.** Nothing tells which of a call's writes other calls will read, so they cannot be undone. Never throwing, or restarting the node after a throw, would let one request stop a node again,
as in [092](092-greedy-authenticator.md). Loading the application afresh would part the authenticator from the static state that it shares with handlers.
An authenticator runs on several threads at once, so its other calls could already see such state half changed, though only for a moment.

**What to do.** Build the new state aside, and replace the old in one step.

**The test.** `ApplicationLoaderTest.codeThatIsStoppedLeavesNothingHalfChanged` is expected to fail.
