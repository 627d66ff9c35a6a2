# A few sound timers among broken ones shut their object again

**Fixed.** It was a gap in [the fix for a retry of many broken timers](a-retry-of-broken-timers-shut-its-object.md), and no release had it. Nothing was lost.

**How it showed.** Found by a tester of that fix, on real processes. With a few timers that worked among the parked ones that still threw, an object again refused its requests for long after `resume`.

**Cause.** Each timer that worked reset the count of those that had used up their tries, so the count never reached 16.

**Fix.** The count runs for the whole retry.

**Test.** `ParkedReplayTest.alsoIfSomeAmongThemWork` failed without the fix.

**Cost.** After 16 hopeless timers, any later one that would have worked at its second try stays parked until the next retry. `ParkedReplayTest.oneBehindThemThatThrowsOnlyOnceNeedsNoFurtherRetry` is expected to fail.
