# JSON was coerced

**Fixed.** A body, or a service's answer, is read only in the form in which its type is written.

**How it showed.** `{"euros":"NaN"}` passed a handler's checks, and a million was then withdrawn against a limit of 100. `{"verdict":0}` read as the
first constant, `1e999` as infinity, `5` as five seconds, and the keys `"1"` and `"01"` merged. An `OffsetDateTime` lost its offset, and a call sent a
record that was a map's key as its `toString()`.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**Cause.** We had turned off `ALLOW_COERCION_OF_SCALARS`, and believed that it covered everything.

**Fix.** Settings remove a few of these. `StrictScalars` checks the token before Jackson's reader sees it, and stands aside for a time with a
`@JsonFormat`. `MapKeys` refuses two spellings of one key, and a call whose key only `toString()` could write. `BoundedNumbers` refuses what is not
finite. A decimal is still rounded to the nearest `double` if that is the declared type.

**Test.** `JsonCoercionTest`, and the Java client's `AnswersTest`.

**Cost.** A client or a service that sent a time as a number now needs a `@JsonFormat` on that component. The checks were not timed.

**What failed.** Demanding the spelling that a key's `toString()` gives would refuse JavaScript's `.000Z` and a UUID in capitals. Jackson shows its
reader of `OptionalDouble` to no modifier, so that one is replaced.

**Review.** Its script passed on real processes, and its test fails without `StrictScalars`. Of over a hundred more forms, four still became another value, and are now refused
(`JsonCoercionTest`): seconds beyond a `long` under `@JsonFormat`, where `1e100` read as 1970; the `Byte` key `"200"`, which read as -56; `"1.0"` and `"1.00"` as keys of a sorted map; and Base64 for a `double[]`.

**Two more, mended later.** A lone key could be spelt loosely, such as `"+1"`, and a `StringBuilder` took a number. `MapKeys` now has a key that is one of the JDK's numbers spelt as JSON spells a number,
and `StrictScalars` takes only text for a `StringBuilder` or a `StringBuffer`. `JsonCoercionTest.aLoneKeyThatIsSpeltLooselyAndANumberForAStringBuilderAreRefused` failed without that.
The cost is that a key with leading zeros, such as `"007"`, needs a map of strings, in a service's answer too.

**A tester's attack, at aca0e3f2.** Proper spellings of integer, long, float, double and decimal keys were read alike by real nodes of both builds, and "01" was refused only by this one. StringBuilder was not tried. The changed tests in JsonCoercionTest were read and judged stricter than before.
