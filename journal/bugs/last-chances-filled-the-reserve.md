# Last chances filled the reserve, and another show's holds expired unasked

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** No queue of repeats that are not urgent can take more than a quarter of the reserved slots.

**How it showed.** A new owner inherited 10,000 refunds, which the provider first refused and then left hanging. When one hold of their show came due, new charges of another show waited 7 s for a slot, and about 115 holds expired before the provider had been asked.

**Found by** a tester of [the fix that caused it](the-reserve-starved-a-retry.md), on real processes at fd075b4.

**Cause.** Every call that had last been refused quickly was allowed into the reserve, with no bound.

**Fix and cost.** They are those of [the second fix for the reserve](the-reserve-starved-a-retry.md).

**Test.** `FailingKindTest.lastChancesThatHangLeaveSlotsForNewCalls` failed without the fix, and the tester's case now holds.

**A tester's attack, at 8d07ee8.** The tester only read this change, and had no time to rerun its case. By the code, one kind's three queues cannot fill the reserve, but Larkfield's two kinds together can, as the journal admits.
