# The clients changed numbers silently

**Fixed.** Both clients keep every digit.

**How it showed.** TypeScript read 1234567890123456789 as …800, and saved that back. Java rounded a `BigDecimal` to 16 digits in views, changes and
refusals.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**Cause.** `JSON.parse` makes a double of every number, and so did the tree through which Java read those three.

**Fix.** Java reads them straight from their bytes, and reads a decimal of no declared type as a `BigDecimal`. TypeScript gives a `bigint` for a whole
number beyond 2^53, and a `Decimal` for any other that a `number` would round, and sends both back as they came. It also refuses to send `NaN`, which
went out as null.

**Test.** `HoldfastTest.aWatchKeepsEveryDigitOfADecimal`, `aRefusalKeepsEveryDigitOfADecimal`, `AnswersTest`, and `holdfast.test.js`.

**Cost.** In TypeScript a field's type depends on its value, though arithmetic that mixes them throws. Trailing zeros are not kept there: 10.50 is
10.5. An answer with a long run of digits is scanned again. We did not make it an error, because one such value would then end a watch or hide a
refusal.

**Review.** Its script passed on real processes. In TypeScript, 300,000 random numbers were read and written back with their values. But the pattern that skipped strings overflowed the stack
on an answer of 8 MB of escapes, which could then never be read. It now matches quotes and escapes singly (`holdfast.test.js`). `AnswersTest` fails if Java reads an undeclared decimal as a double.
