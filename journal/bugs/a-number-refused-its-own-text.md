# A number with the shape `STRING` refused its own text

**Fixed.** Such a number, or a boolean, is read with or without quotes.

**How it showed.** Found by a tester of [the strict reading of JSON](blank-text-was-read-as-null.md), on real processes. A `Long` or a `BigDecimal` was written as text, and that text got 400.

**The cause.** Coercion is switched off for every field, whatever its format says.

**The fix.** `QuotedScalars` reads what is between the quotes as if it had none, so the bounds on numbers still hold, and `"NaN"` is still refused.

**The tests.** Seven cases of `JsonFormatsTest.thatFormIsReadAndWrittenAgain` fail without the fix. `anyOtherIsRefused` checks the bounds.

**The cost.** A parser for each such value. Fields with no such format are read as before.

**A tester's attack, at ea777e01.** About 1,600 bodies went to real nodes of both builds; quoted numbers and booleans were read back within their bounds and no number that 50b9371e had read rightly changed, but a `@JsonValue` wrapper with the shape STRING and a boolean with the shape NUMBER still refused their own form, as at 50b9371e.
