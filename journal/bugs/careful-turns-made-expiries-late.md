# After several quick takeovers, expiries were seconds late

**Fixed, in two steps.** Nothing was lost, and no read showed a late hold.

**How it showed.** Found by a tester of the core. Syncs took 10 ms, and a show's owner was paused eight times in a row. After 38 s of calm, 300 holds came due, and 203 expired over a second late, the worst by 4.7 s.

**Cause.** After brief tenures, up to 256 of an object's turns wait until their accusations are durable (`CrashLoop`), one sync after another. That number was fixed when the object was loaded, and never lapsed.
It also counted timers that no earlier owner could have fired.

**Fix.** No turn is careful once the tenure has lasted. A timer that comes due after the tenure began is never careful.

**Tests.** In `PaceStoriesTest`, `holdsExpireOnTimeAfterManyBriefTenures` and `turnsNoLongerWaitForTheLogOnceATenureHasLasted`.

**Cost.** An event that kills its owner at once may cost one more death before it is accused, if it first runs over ten seconds into a tenure, or an earlier owner's clock was ahead.

**The second step.** In the first ten seconds after such takeovers, overdue timers, answers and messages were still careful, since they cannot be told from the event that killed the earlier owners.
An object now takes no more careful turns once they have waited 400 ms in all (`Screen`). One accusation for a whole batch was not built, since it would not say which event to quarantine.
Without this, `PaceStoriesTest.overdueHoldsExpireWithinASecondAfterManyBriefOwnerships` waits 4.6 s, and fails. On slow disks, a culprit that is far down its mailbox can cost more deaths before it is accused.

**A tester's attack, at e0f3fb00.** The first case was rerun on real processes: after eight takeovers none of 300 expiries was late (the worst 0.02 s). Seven events that exhaust the heap were then staged (a timer, one set by another timer with no delay in two variants, one behind 30 innocent timers, a message, and an answer after 0.3 s and after 11 s). Each object was quarantined after two deaths and its neighbour kept its writes; the three that were also run at 50b9371e did the same there. None needed a third owner, so careful turns were probably not what caught them. Skewed clocks were not tried. The fix made the test of careful-turns-hid-an-overload.md pass without its own fix.
