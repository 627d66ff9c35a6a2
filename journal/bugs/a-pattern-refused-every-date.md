# The usual pattern for a date refused every date

**Mended.** A component with `@JsonFormat(pattern = "yyyy-MM-dd")` is read again.

**How it showed.** Found by a unit test for [another fix](blank-text-was-read-as-null.md). Every body with such a `LocalDate` got 400. A service's answer is read by the same rules, so its call would have been sent for ever.

**Cause.** [The fix for coerced JSON](004-json-is-coerced.md) made dates strict, so that the 30th of February is refused. Read strictly, `yyyy` is a year of an era, and the text names no era.

**Fix.** `YearsNeedNoEra` reads `y` as `u` in the patterns of `java.time`'s types, unless the pattern has an era.

**Test.** `JsonFormatsTest.thatFormIsReadAndWrittenAgain` failed without the fix, and `anyOtherIsRefused` still refuses the 30th of February.

**Cost.** A year before 1 is now written with a minus sign under such a pattern, where it was written as a year of the era before.

**A tester sent dates under 33 pairs of type and pattern,** and found [one wrong](a-date-got-a-weekday-for-its-year.md), which is mended.

**A tester's attack, at 8f615c05.** The tester's case passes, and a pattern on an Optional, an array, a map of lists and a Date under LocalDate keys was read and written rightly.
