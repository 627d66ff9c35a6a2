# A repeat within its key's hour got 412

**Fixed.** A repeat that is too old to run is still looked up.

**Found by** a review of the promises: a repeat gets the first answer for an hour, but one whose `Holdfast-Key-Time` was over 50 minutes old got `key_expired`, and so `OutcomeUnknown`.

**The cause.** [The entry node judged the key's age](../a-keys-age.md), and did not ask the owner. The ten minutes are the margin that keeps an undated key from running twice.

**The fix.** For up to two hours such a change goes to its owner with a mark (`LateRepeats`). The owner gives the answer that it has kept, or else the same 412, and never runs it.
The mark travels among a request's details. An owner of the last release would ignore it, so it is sent only from format 12.

**What went wrong on the way.** The owner's 412 first went out marked as final, which would have told a client that its change had been refused. The new test caught that.

**Not chosen.** Keeping keys for longer, and moving the 50 minutes, costs every shard room. It would also leave a first attempt that comes late with less than an hour.

**The tests.** `KeyDatesTest.aRepeatThatIsTooOldToRunGetsTheFirstAnswerAndNeverRuns` and `GatewayTest.aRepeatThatIsTooOldToRunIsLookedUpForAsLongAsItsAnswerIsDue`.

**The cost.** Such a request now takes a turn, and may get 429 or 503 like any other.
