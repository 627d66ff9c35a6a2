# A `java.util.Date` in a map was written with its weekday for its year

**Mended.** Only the innermost type decides how a pattern is read.

**How it showed.** A `Map<DayOfWeek, Date>` with the pattern `yyyy-MM-dd` held the 28th of February 2023. It was answered as `0002-02-28`, and the right text got 400.

**Found by** a tester of [the fix that caused it](a-pattern-refused-every-date.md), on real processes. fd075b4 did not have it.

**Cause.** `YearsNeedNoEra` put `u` for `y` if any part of the type was of `java.time`, as the key was. But the pattern applies to the values, and for a `Date` the letter `u` is the day of the week.

**Fix.** It follows the type to its innermost content, and looks at that alone.

**Test.** `JsonFormatsTest` has that case.

**Cost.** None.
