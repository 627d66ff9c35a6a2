# A number with a point was read as seconds, whatever unit was named

**Mended.** Such a number is refused.

**How it showed.** Under the pattern `MILLIS`, `1500.0` was read as 25 minutes, and `1.7E12` for an `Instant` in milliseconds as the year 55840. A very long number wrapped if it came as text.

**Found by** a tester of [the mend that admitted numbers again](numbers-in-a-named-unit-were-refused.md), on real processes at 8f615c0. fd075b4 had it too.

**Cause.** Jackson applies a unit only to a whole number, and takes any other for seconds. Text passed the bound on numbers.

**Fix.** `StrictScalars` refuses both.

**Test.** `JsonFormatsTest.anyOtherIsRefused`.

**Cost.** A client or a service that writes its milliseconds with a point, as one that keeps them in a `double` does, is refused.
