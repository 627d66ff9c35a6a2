# Some valid JSON could not be read

**Fixed.** Each ended in an error, so nothing was lost or misread. Two independent tests of the fixes to JSON found them.

| what | cause | fix |
|---|---|---|
| An author's deserializer calls its parser's `readValueAsTree` or `readValueAs`. | A node's parsers belong to no mapper, so that they keep no stranger's field names. | `BoundedNumbers` does it, within its bounds, and reads a value with the reader that is under way. |
| The Java client reads a number with the shape `STRING`, or a boolean with the shape `NUMBER`. | It forbids coercion. | `ShapedScalars` reads just those shapes. Allowing coercion would let any value be taken for another. |
| The Java client reads a `@JsonValue` number as text. Either end reads one whose shape is on the wrapper's own component. | Only the node knew wrappers, and it looked only at the enclosing property. | Both look at both. |
| Either end reads an enum with the shape `NUMBER`. | Numbers are refused for enums. | `WrittenForms` reads the ordinal where that shape is named. |
| The Java client reads a map whose keys are lists, optionals, or records that are more than [one text](three-values-changed-in-json.md). | A node writes such keys by `toString()`. | [They are refused](../a-list-of-json-types.md), since that text can stand for several values: `[a, b]` is a list of one text or of two. Another text would change what browsers read today. Use a list of records. |
| Either end reads a key with half a surrogate pair. | Jackson refuses that escape in a name. | After that refusal, `HalfPairs` rewrites the text for a parser of characters, so no other body pays for it. |

**Tests.** `OwnJsonTest`, `AnswersTest.aNumberThatItsAuthorHasWrittenAsTextIsRead` and `WrittenFormsTest`.
