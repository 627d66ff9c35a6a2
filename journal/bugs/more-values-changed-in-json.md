# More values changed in JSON, and two were refused

**Fixed, but for the two cases at the end.** An independent test of the clients echoed edge values through real nodes, after [the first such fixes](three-values-changed-in-json.md). Those had caused the last two rows.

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

**Still open.** A key whose own `toString()` hides or changes its text, as a mask does, is read as the key of that text. The reader cannot tell, and a writer that refused it would fail replies that serve browsers rightly.
Likewise a `java.sql.Timestamp` is written to the millisecond, and refusing a finer one would fail nearly every `Timestamp.from(now)`. `aMaskedKeyAndATimestampArriveUnchanged` is expected to fail.

**The fix first refused a sound key,** as an independent reader saw: a record's constructor could throw on the part of the text that was only being tried. `aKeyIsTakenWholeIfItsRecordRefusesAPartOfIt` shows it.

## An attempt that is kept

Commit cdab3c83 admits only a list of the JDK's types, with a property test for each, and keeps a time's region. It was taken out again because 79 tests failed with it.
Those that were read use types that the list lacks, such as `StringBuffer` and `TimeZone`. One showed that the client still sent a key whose text does not give it back.
