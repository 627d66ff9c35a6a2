# A watch died when one request for a token failed

**Fixed.** In both clients, credentials that fail or hang count as one failed attempt.

**How it showed.** A watch lost its node, and never came back after its path's function or its supplier threw, or never answered. In Java the
supplier's own `Refused` passed for the feed's.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Both were called outside the part that tries again, and with no time limit.

**Fix.** The wait is 5 s in Java and 7 s in TypeScript, and doubles, so that a slow supplier gets its time. Java logs the failure, and TypeScript
gives it to `onDisconnect`. An `openSocket` or an `onDisconnect` that throws no longer ends a watch either.

**Test.** `HoldfastTest.aWatchAsksAgainForCredentialsThatFailOrNeverCome`, and `holdfast.test.js`.

**Cost.** A supplier that always throws no longer ends its watch.

**Review.** The outside script passes. Both clients were read for a supplier that throws, hangs or returns nothing, and no way to end the watch was found.

A second review took the fix out of each client, and saw each test fail.
