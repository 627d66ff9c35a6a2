# Ids and dates were guessed as a map's keys, and a plain class's missing number was 0

**Fixed.**

**How it showed.** Found by a tester of the clients. As keys, `123456789-1-1-1-1` was read as another `UUID`, and `2021-02-30` as the `Date` of 2 March. `1e39` was an infinite `float` if it came before the tag that names its subtype.
A body without `cents` gave a plain class a `long cents` of 0. Each should have got 400.

**Cause.** Jackson reads keys by other code than values. It buffers what comes before a tag, and we checked such a number only as a `double`. It enforces a required property only for a constructor's parameters.

**Fix.** `MapKeys` has a `UUID`, `Date` or `Calendar` pass as a value too, and `StrictScalars` refuses an infinite `float`.

**Tests.** `JsonCoercionTest.anIdOrADateIsReadAsStrictlyWhenItIsAKey` and `aNumberThatOverflowsAFloatIsRefusedEvenBeforeItsTypeIsNamed` failed without the fixes.

**Cost.** Such a key is read twice. A `Date` key can no longer be a number of milliseconds.

**The plain class, mended later.** `RequiredFields` notes which primitives the JSON gave to each object through a field, a setter or a builder, and refuses the body if another is still zero or false.
A field with another initial value, as in `int quantity = 1`, has a default that its author chose, so it may be left out. So may one that is marked `@JsonProperty(isRequired = OptBoolean.FALSE)`.
We could not honour `required = false`, since every `@JsonProperty("name")` says that by default. A class with a delegating creator is left to that creator. Calls [no longer have this rule](an-answer-with-a-builder-was-refused.md).
A body now also gets 400 if it leaves out a primitive whose default is only in a builder's code, gives only one of two setters for a value, or was written with `NON_DEFAULT`. Box such a field, or mark it as optional.
All the tests of `RequiredFieldsTest` failed without the fix.

**What that cost.** `boolean gift = false` cannot be told from `boolean gift`, so an application that left it out now gets 400 until it marks the field or boxes it. The same goes for a default that neither a getter
nor a field of the setter's name shows. Each object of such a class costs a small set while it is read, which was not timed. Records that are made by their constructors are read as before.

**Merged fields.** Under `@JsonMerge`, a primitive that the body leaves out keeps what the author's object holds, even zero. That is what merging means, and a body without the whole field gives the same. If the field holds no object, the usual rule applies.
Two faults beside it are fixed. A merged object's primitive counted as given for a holder of the same class. A merged map had no list of keys of its own, so it took `0` and `-0` for two keys, and was refused for sharing a key with a map around it.
Three tests of `MergedFieldsTest` failed without the fix, and the fourth pinned what merging kept. Merging is [now refused](merged-fields-dropped-values.md).

**A tester's attack, at ea777e01.** Id, date and calendar keys and floats before a type's tag went to real nodes of both builds; guessed keys and an infinite float were refused, but so was a date key before the year 1 that the node itself had written, which 50b9371e accepted.

**A tester's attack, at aca0e3f2.** 58 bodies of 37 shapes went to real nodes of both builds, and every body that gave all its primitives was read alike. A call's answer that was a record with a builder's default was never read, so approved holds expired, which was a regression. Bodies that left out such a default, a second setter or a getter's field went from 200 to 400, and a merged object's missing primitive still passed for zero.
