# A node refused three rare forms of JSON that it writes itself

**Fixed.** One was a `@JsonValue` wrapper of a number with the shape `STRING`. Nothing was lost or misread.

**How it showed.** Found by a tester of the fixes to JSON. The other forms were a `Date` or `Calendar` before the year 1, as a key or a value, and a boolean with the shape `NUMBER`.

**Cause.** Jackson reads so early a date only if it may also guess, and [keys are read as strictly as values](keys-and-fields-were-guessed.md).
In the other two the strict reader did not know that the shape allows another kind of token.

**Fix.** `EarlyDates` accepts such a date only if writing it gives the very same text, so nothing is guessed. It must be in UTC, and have no pattern of its author's. `QuotedScalars` accepts 0 and 1 for a boolean with a numeric shape.

**What was tried for the wrapper.** We put `QuotedScalars` around the wrapper's reader. A wrapper of a `long` was then read, but one of a `BigDecimal` was not, since Jackson makes that through a delegate.
A delegate may read text in its author's own way, which unquoting would break, so we undid that attempt. The fix unquotes only for a wrapper whose creator takes a number.

**Tests.** `OwnJsonTest.whatANodeWritesItReads` and `soItDoesACalendarBeforeTheYearOne` failed without the fixes. `aWrappedNumberThatIsWrittenAsTextIsRead` has the wrappers.
