# Some valid JSON cannot be read

**Open.** Each case ends in an error, so nothing is lost or misread. All were reproduced at 2a26d29.

| what | what happens | the way round |
|---|---|---|
| An author's deserializer calls `parser.readValueAsTree()`. | The body gets 400, and a call's answer is unreadable. | `context.readTree(parser)` works. |
| The Java client reads a number with the shape `STRING`, or a boolean with the shape `NUMBER`. | `UnreadableAnswer`, which has the JSON. | Declare it a `String`, or an `int`, in the client's type. |
| The Java client reads a map whose keys are records, lists or optionals. | The same. A node writes such keys by `toString()`. | Use a list of records. |

Keys that are numbers, locales, dates or times came back unchanged, except that a `ZonedDateTime` is written with its offset and without its region.

**Causes.** A node's parsers belong to no mapper, so that they keep no stranger's field names (`JsonParsers`). The client forbids coercion, and lacks the node's `QuotedScalars`.

**Why they stay.** Each adjustment to Jackson has so far needed another, so we now add one only against a wrong value. Allowing coercion in the client would be one line, but gives up its rule that no value is taken for another.

**Tests.** `OwnJsonTest.anAuthorsDeserializerReadsATreeFromItsParser` and `AnswersTest.aNumberThatItsAuthorHasWrittenAsTextIsRead` are expected to fail. The keys have none.
