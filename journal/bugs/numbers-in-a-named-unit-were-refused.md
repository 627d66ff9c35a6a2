# A number in the unit that its author had named was refused

**Mended.** Such a number is read again.

**How it showed.** A `Duration` had the pattern `SECONDS`, and an `Instant` was declared to be in milliseconds. A request with either got 400. A service's answer with one was never handled, so its call was sent again and again.

**Found by** a tester of [the fix that caused it](blank-text-was-read-as-null.md), on real processes at d6ab838. fd075b4 read both rightly.

**Cause.** `StrictScalars` took a format that names no shape for text, although these two mean something only for a number.

**Fix.** A format that names a unit admits a number.

**Test.** `JsonFormatsTest.aNumberIsReadInTheUnitThatIsNamed`.

**Cost.** It let [numbers with a point](a-point-turned-a-unit-into-seconds.md) in again, which is mended.
