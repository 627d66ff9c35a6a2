# After several quick takeovers, expiries were seconds late

**Fixed for timers that come due under the present owner, and for everything once that has lasted ten seconds.** Nothing was lost, and no read showed a late hold.

**How it showed.** Found by a tester of the core. Syncs took 10 ms, and a show's owner was paused eight times in a row. After 38 s of calm, 300 holds came due, and 203 expired over a second late, the worst by 4.7 s.

**Cause.** After brief tenures, up to 256 of an object's turns wait until their accusations are durable (`CrashLoop`), one sync after another. That number was fixed when the object was loaded, and never lapsed.
It also counted timers that no earlier owner could have fired.

**Fix.** No turn is careful once the tenure has lasted. A timer that comes due after the tenure began is never careful.

**Tests.** In `PaceStoriesTest`, `holdsExpireOnTimeAfterManyBriefTenures` and `turnsNoLongerWaitForTheLogOnceATenureHasLasted`.

**Cost.** An event that kills its owner at once may cost one more death before it is accused, if it first runs over ten seconds into a tenure, or an earlier owner's clock was ahead.

**What remains.** In the first ten seconds after such takeovers, timers that were already overdue, answers and messages are still careful, and a timer can be late behind them. They cannot be told from the event that killed the earlier owners.
`PaceStoriesTest.overdueHoldsExpireWithinASecondAfterManyBriefTenures` is expected to fail.
