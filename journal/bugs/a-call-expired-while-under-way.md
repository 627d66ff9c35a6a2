# A call expired while its attempt was under way

**Fixed.** It came with [the passing on of a `Retry-After`](a-handover-forgot-a-retry-after.md), and was never released.

**How it showed.** An independent test of the core stopped an owner whose 20 calls were then refused for 30 s. The successor's repeats had left, and got a 200 after the deadline. All 20 handlers had been told `Expired` by then.

**Cause.** The successor put each call back among its retries, although its own attempt had not ended.

**Fix.** A call with a deadline has one attempt at a time. The wait is noted on that attempt, keeps it from leaving if it has not left, and is stored when it ends.

**Cost.** A further takeover before then forgets the wait. An independent test of the fix showed that, so a call with no deadline stores it at once again (`RetryAfterTest.aWaitThatWasPassedOnOutlastsAFurtherTakeover`).

**Since replaced.** Every call stores the wait at once, and [its expiry waits instead](../answers-that-are-never-denied.md).

**Test.** `DeadlinesTest.anAttemptUnderWayOutlastsAWaitThatAFormerOwnerPassesOn` fails without the fix. The case on real nodes passes.
