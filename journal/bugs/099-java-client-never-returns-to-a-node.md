# The Java client never returned to a node that had failed once

**Fixed.** Every attempt forgets the failures that are over three seconds old.

**How it showed.** With `onlyTheseNodes()`, calls failed at a node that answered only 429, while the other had long been well.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Failures were forgotten only on the way to refreshing the map, which such a client's calls never did.

**Test.** `GuideTest.aClientWithNoMapReturnsToANodeThatFailedOnce`.

**Cost.** None is known.

**Review.** The outside script passes. By reading, watches forget old failures as calls do.

A second review took the fix out, and saw its test fail.
