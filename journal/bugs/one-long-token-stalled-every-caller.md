# One token a second that overflowed the stack stalled every caller

**Fixed** for callers whom the node has lately admitted.

**How it showed.** A token of 4 kB overflowed an authenticator's regular expression. While one client repeated it, eight others got 61 answers in place of 1,364.

**Found by** an independent attack on [the fix for overflows](an-overflow-admitted-revoked-tokens.md), which caused it.

**Cause.** Each load was spoiled as soon as it was made, and the next may come only a second later.

**Fix.** [The side door](a-hoarding-authenticator-shut-clients-out.md) rests for that second. But it began at the overflow, and the load's own second only after the reload, so the stall could grow by one reload each time.
A call that overflows and admits nobody now ends only with its reload. That drift is known only by reading: with a small application, the case passed for 70 s with the side door alone, as it does now.

**Cost.** New callers still queue behind such tokens, which 0.1.0 refused at no cost.

**Test.** `ReloaderTest.aCallThatOverflowsEndsOnlyWithItsReload`.
