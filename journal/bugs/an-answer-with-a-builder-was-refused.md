# An answer that was a record with a builder was never read, and approved holds expired

**Fixed.** It was caused by [refusing a plain class's missing primitive](keys-and-fields-were-guessed.md), and no release had it.

**How it showed.** Found by a tester of that fix. An answer's builder had a default for a primitive, and the provider left that out. The answer could not be read, and three approved holds of three expired.

**Cause.** The reader of answers was made from the reader of bodies, and so had its new rule. An answer cannot be a plain class, but a record's builder is one.

**Fix.** Only the reader of bodies has that rule, so answers are read as before.

**Test.** `RequiredFieldsTest.anAnswerIsLeftToItsBuildersDefaults` failed without the fix.

**Cost.** An answer's builder decides what a missing primitive is, as it always did.
