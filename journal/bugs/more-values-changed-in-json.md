# More values changed in JSON, and two were refused

**Fixed.** An independent test of the clients echoed edge values through real nodes, after [the first such fixes](three-values-changed-in-json.md). Those had caused the last two rows.

| what | cause | fix |
|---|---|---|
| A record as a map's key still arrived as `A("A[code=a]")` if it had any annotation, its own `toString()`, or a second component. | Only a bare record of one component was taken apart. | Only annotations that name a key's form are exempt. The reader learns what `toString()` puts around a text, and takes that off. A record's usual text that no constructor gives back is refused. |
| 1.000000000000000001 became 1.0 in an `Object` or a `Number`. | Jackson makes each such fraction a double. | It is a `BigDecimal` unless it is some double's digits. Always making it one would break handlers that cast to `Double`. |
| A `BitSet` arrived empty. | Jackson reads it as a class with no fields. | Such a class of the JDK's is refused. |
| An empty `Optional<ValueNode>` arrived full. | Only `JsonNode` was known to hold a null. | So is any kind of node that can. |
| The Java client could not send a `ZonedDateTime` that has a pattern. | With regions switched on, Jackson heeds a pattern only if a shape is named. | The client names one. |
| A reply with an empty `Optional<JsonNode>` got 500 in a class, or beside a record's `getX()`. | It was left out only for a record's plain component. | Every property leaves it out. |

**Tests.** `WrittenFormsTest`.

**Cost.** A fraction of no declared type is parsed twice. A handler that casts one to `Double` now fails if it was sent more digits than a double has.

**Two more are now refused,** by [the list of types](../a-list-of-json-types.md): a key whose own `toString()` hides or changes its text, and a `java.sql.Timestamp`, which is written only to the millisecond.

**The fix first refused a sound key,** as an independent reader saw: a record's constructor could throw on the part of the text that was only being tried. `aKeyIsTakenWholeIfItsRecordRefusesAPartOfIt` shows it.
