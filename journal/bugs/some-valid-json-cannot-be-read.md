# Some valid JSON could not be read

**Two cases are fixed, and one has no fix.** Each ended in an error, so nothing was lost or misread. A test of the fixes to JSON found them.

| what | cause | fix |
|---|---|---|
| An author's deserializer calls `parser.readValueAsTree()`. | A node's parsers belong to no mapper, so that they keep no stranger's field names. | `BoundedNumbers` reads the tree, within its bounds. The parser's `readValueAs` still fails: use the context's `readValue`. |
| The Java client reads a number with the shape `STRING`, or a boolean with the shape `NUMBER`. | It forbids coercion. | `ShapedScalars` reads just those shapes. Allowing coercion would let any value be taken for another. |
| The Java client reads a map whose keys are records, lists or optionals. | A node writes such keys by `toString()`. | None, since that text can stand for several values. Use a list of records. |

**Tests.** `OwnJsonTest.anAuthorsDeserializerReadsATreeFromItsParser` and `AnswersTest.aNumberThatItsAuthorHasWrittenAsTextIsRead`.
