# A long call was never sent to a service that allows one connection

**Fixed.** It was caused by [giving long calls their own connections](one-long-query-breaks-others-calls.md), and no release had it.

**How it showed.** An HTTP/2 service allowed one connection. In a minute it answered 61 short calls, and one with a query of 3 kB never left.

**Found by** an independent test of the core.

**Cause.** `SoloCalls` failed a long call whenever no further connection opened.

**Fix.** Such a call then shares. If it is not served, no other long call of that pool shares for a minute.
Draining the shared connection for it was not built: all other calls would wait behind the slowest, for each repeat of a bad one.

**Cost.** At a service with no connection to spare, bad long calls can break a shared connection of each pool once a minute.

**Test.** `SoloCallsTest.whereNoFurtherConnectionOpensALongCallSharesUnlessOneHasJustFailed` fails without the fix.
