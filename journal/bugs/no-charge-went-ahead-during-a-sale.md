# During a sale no charge went ahead of failing refunds

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Fixed.** No approval was lost, since the charges were never sent.

**How it showed.** Found by a tester of [the fix for pending charges](pending-charges-doubled-the-wait.md), and 50b9371 has it too. 5,000 refunds got 503, and a sync took 5 ms. In a sale of 1,000 holds a second, no charge reached the provider for 15 s, and 13,800 of 15,000 holds expired.

**Cause.** A call may go ahead only once its exception to the mark is durable. By then a newer call of its kind had taken its place, and needed an exception of its own.

**Fix.** `UntriedKinds` keeps to the call that it has chosen. It chooses again after a second, so that a shard whose log stands still holds up no other.

**Test.** `FailingKindTest.aChargeGoesAheadThoughNewerOnesComeFasterThanTheLogSyncs` failed without the fix.

**Cost.** None that we know of.

**A tester's attack, at aca0e3f2.** The first case was rerun twice at a load of over 120. The first charge left after 0.4 and 0.2 s; one run paid all 15,000 holds, and the other let 1,173 expire for a reason that was not found. The case of pending charges paid all 50 holds. The owner was killed four times, paused once and stopped once as a charge was approved amid failing refunds. No hold was lost, but after two of the kills the approved hold expired; an overloaded provider was not ruled out, and with a faster one three of three were paid.
