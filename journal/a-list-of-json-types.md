# JSON admits a list of types

**Problem.** Three rounds of fixes each mended the values that a test had found, and the next test found more. The last found a `Pattern` without its flags, a `Calendar` on another day, a reversed `SortedSet` sorted anew,
a `java.sql.Time` without its milliseconds, and a relative `Path` that had gained the node's folder. Jackson writes nearly anything, and does not say what it drops.

**Decision.** `JsonTypes` lists the JDK's types that come back, and any other is refused unless its author has given it a form. `JsonTypesTest` draws 3,000 values of each, as a value and as a key, and sends them both ways. It fails if a listed type is not drawn.
Plain records take `PlainJson`, which this does not touch, so a sale pays nothing.

| option | why not |
|---|---|
| Mend each type. | The JDK has no end of them, and each new form changes what pages read. |
| Read every value back after writing it. | That doubles the work of a reply, and many types have no `equals()`. It is done only for a key of an author's type, and for a property that holds a comparator. |
| Refuse only the values that change, such as a `Timestamp` finer than a millisecond. | It passes an author's tests, and fails in production. It is kept for three types whose usual values all come back: `Locale`, `TimeZone` and `InetAddress`. |

**A time's region.** The first attempt refused a `ZonedDateTime` that had a region. But the Java client sends regions, so a handler could not have answered with the very value that it had read.
Refusing the type would have stopped programs that only read it, or use only offsets. So a node now writes the region. The cost is that JavaScript's `Date` [cannot read it](bugs/three-values-changed-in-json.md), and says so only with `Invalid Date`.
Those are the same replies that the refusal would have failed whole.

**Wrong guesses.**

- The first list (cdab3c83) was written from memory, and 79 tests failed with it. This one came from trying the types that Jackson has a reader for. `java.sql.Date` comes back, though `Time` and `Timestamp` do not. A resolved `InetSocketAddress` comes back unresolved.
- We took a type that is sound as a value for sound as a key. An `Optional` is not, so there are two lists. The property test then found that a `YearMonth` after the year 9999 was written as a key that Jackson would not read.
- Refusing every comparator in a `SortedSet` also refused a record whose constructor gives it back.

**Limit.** A key of an author's class that has a constructor of one text, but a `toString()` that hides it, is read and cannot be written. Only a value shows that, and refusing to read it would stop programs that never write it.
