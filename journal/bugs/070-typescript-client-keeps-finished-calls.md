# The TypeScript client kept finished calls

**Fixed.** A call clears its timers and listeners as it ends.

**How it showed.** With a patience of 30 minutes, a heap of 128 MB ran out after 21,000 calls, made one at a time.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** `AbortSignal.timeout` cannot be cancelled, and its listeners kept the whole call until its patience had passed.

**Test.** In `holdfast.test.js`, a call that has ended leaves no timer.

**Cost.** None is known.

**Review.** The outside script passes. By reading, every timer and listener of a call is cleared on each of its ways out, also while it waits for a handshake's turn.

A second review took the fix out, and saw its test fail. After 8,000 calls through a stall, of which a sixth were given up, no timer was left.
