# One property under two names, and two keys under one

**Fixed.** An independent reader found these after repeated names had been refused.

| what | cause | fix |
|---|---|---|
| With `@JsonAlias("state")` on `status`, `{"status":"no","state":"ok"}` read as "ok". So did `"STATUS"` where a type ignores case. | The parser compares names as they are spelled, and Jackson lets the last value win. | `OtherNames` watches the names of each object whose type has an alias or ignores case. Other types are read as before. |
| A `Map<Object, …>` with the keys 1 and "1" was written with a repeated name. | Each key was checked alone. | `MixedKeys` first writes the names of such a map to nowhere, if its keys are of several classes. |
| A `QName` lost its prefix. | Its text has none, and its `equals` ignores that. | One with a prefix is refused, unless it is written as an object. |

**Tests.** `OtherNamesTest` and `LostInWritingTest`.

**Not chosen.** Having every writer refuse a repeated name costs a set for each object. It would also refuse a type whose type id is a property too, which Jackson writes twice.

**Mended later.** A `LongAdder`, an `Inet6Address`, a `Stream`, a `BlockingQueue` and a `Map<Number, …>` passed the check at the start, and their JSON was then refused when it was read.
Jackson makes a reader for each, which fails at its first value. `WrittenOnly` now refuses any such reader of a JDK's type at the start (`JsonTypesTest.aTypeThatCanOnlyBeWrittenIsRefusedAtTheStart`).
They can still be written in a reply. A jar whose body has such a field, which no client could send, no longer starts until that has a form.
