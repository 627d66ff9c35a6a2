# A call that is fetched from disk gets no second try before its time-out

**This is open.** A shard's window is full of calls that keep failing, and its owner dies with an approval unsaved. The new owner fetches that call from disk when its timer is due, and sends it once.
If the service refuses that one attempt, or the answer's handler throws, the timer fires and an approved hold expires.

**Found by** a tester of [the fix that fetches such calls](failing-calls-expire-approved-holds.md), on real processes at 78c4f59. Before that fix such a call got no attempt at all.

**Cause.** A fetched call is outside the window, so it is not wanted after its attempt, and `LastChances` does not hear of it.

**What is left to try.** Keep a bounded number of fetched calls until their timers have fired. No fix has been attempted yet.

**Test.** `FailingNeighboursTest.aChargeThatIsFetchedFromDiskIsRepeatedAfterOneRefusal` is expected to fail.
