# Ids and dates were guessed as a map's keys, and a plain class's missing number is 0

**Mended for those keys and for a `float`. Open for the fields of a plain class.**

**How it showed.** Found by a tester of the clients. As keys, `123456789-1-1-1-1` was read as another `UUID`, and `2021-02-30` as the `Date` of 2 March. `1e39` was an infinite `float` if it came before the tag that names its subtype.
A body without `cents` gave a plain class a `long cents` of 0. Each should have got 400.

**Cause.** Jackson reads keys by other code than values. It buffers what comes before a tag, and we checked such a number only as a `double`. It enforces a required property only for a constructor's parameters.

**Fix.** `MapKeys` has a `UUID`, `Date` or `Calendar` pass as a value too, and `StrictScalars` refuses an infinite `float`.

**Tests.** `JsonCoercionTest.anIdOrADateIsReadAsStrictlyWhenItIsAKey` and `aNumberThatOverflowsAFloatIsRefusedEvenBeforeItsTypeIsNamed` failed without the fixes.

**Cost.** Such a key is read twice. A `Date` key can no longer be a number of milliseconds.

**What is open.** A primitive that is set through a field or a setter keeps its initial value if the body lacks it. A record's is refused, so use records. We did not try a fix:
a class may give its field a default, as in `int quantity = 1`, and refusing those bodies would break an application that works. `aPrimitiveFieldOfAPlainClassIsRequiredToo` is expected to fail.
