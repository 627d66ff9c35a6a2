# One small body wedged an object

**Fixed.** A decimal whose scale is beyond 1,000 either way gets 400.

**How it showed.** `1e-300000000` passed a range check, and the handler then added it to a `BigDecimal`. The object answered nothing more.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Jackson bounds a number's length, but not its exponent.

**Fix.** `BoundedNumbers` wraps the parser, so that the bound also holds in trees and in what Jackson buffers for a polymorphic type. `MapKeys`
applies it to keys.

**Test.** `JsonCoercionTest.anyOtherFormIsRefused`.

**Cost.** Such decimals cannot be sent as numbers. A handler that parses one from a string must bound it itself.

**Review.** Its script passed on real processes, and its test fails without the bound. Huge exponents were also tried as a time or a duration under `@JsonFormat`, and as text.
None hung, but some times [wrapped round](004-json-is-coerced.md).
