# One pending charge kept all new charges behind failing refunds

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** One call that keeps failing no longer keeps the new calls of its kind from being sent ahead.

**How it showed.** 5,000 refunds got 500, and one buyer's charge got 202 at every attempt. Fifty holds were then made on another show of the shard. All expired, and none of their charges had reached the provider.

**Found by** a tester of [the fix for failing refunds](failing-refunds-stopped-new-charges.md), on real processes. It was a gap in that fix, and fd075b4 had it too.

**Cause.** One failure made charges a kind that had been tried, until the next answer, which then never came.

**Fix.** In `UntriedKinds` only first attempts count, and a kind is tried again after a pause.

**Test.** `FailingKindTest.evenIfAnEarlierChargeKeepsFailing`.

**Cost.** Each call that goes ahead is first saved as an exception to the mark. [The first file](failing-refunds-stopped-new-charges.md) says what remains.
