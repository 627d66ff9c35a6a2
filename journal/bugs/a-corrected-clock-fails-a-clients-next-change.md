# When a client's clock is put right, its next change ends in OutcomeUnknown

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** A client's clock was an hour fast, which did no harm. It was put right between two calls. In Java and in TypeScript the next change was sent once, got 412 `key_expired`, and ended in `OutcomeUnknown`. It had not run.
Its key has the wrong time in its text, so a repeat under that key cannot succeed either. Larkfield's page would say "Your card may have been charged" (only read).

**Promise.** P285: both clients work whatever their own clock says.

**Cause.** Both keep the cluster's time as an offset from their wall clock (`ClusterClock`, `#offsetMillis`), and believe it however long ago the last answer was. A clock that misses a sleep of 50 minutes should do the same.

**The fix that its finder proposed.** Greet again before dating a key, if the wall clock and the steady clock disagree about the time since the last answer. A missed sleep can hide from both, so also greet again after some idle time.
A key that this call has made, and whose date the refusal shows to have been too old when it was made, could also be replaced: no node can have run it.

**Script.** [a-corrected-clock-fails-a-clients-next-change.py](../../faults/outside/mended/a-corrected-clock-fails-a-clients-next-change.py). It failed twice of two in both clients, and its control passed.

## The fix

Both clients note the difference between their wall clock and their steady one at each greeting, and greet again once it has moved by a minute. In TypeScript, `now()` counts as a guess until then.
`GreetingsTest.soDoesTheFirstAfterItsClockWasPutRight` and the TypeScript client's test show it. The script passes.

**What we did not do.** Replacing a refused key is unsafe. A browser may send a change again after a sleep that both clocks have missed, and the first may have run.

**Cost.** One more greeting for each address after a sleep. A sleep that both clocks miss still ends one change in `OutcomeUnknown`.
