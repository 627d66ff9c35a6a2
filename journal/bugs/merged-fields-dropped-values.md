# A field with `@JsonMerge` dropped a value

**Fixed,** by refusing to read a class that uses the annotation. The request gets 500, and the error names the field.

**How it showed.** One line was known: "Two `@JsonMerge` fields that drop values." We recovered one of the two at 2a26d29: a merged `TreeMap` that already had an entry took the keys "1.0" and "1.00" for one, and kept only the second value.
Merged arrays also took "NaN" for a double and 200 for a byte. **We did not find the second field that drops a value.** We tried arrays, lists, scalars, optionals, records, maps of records, and a class with a creator.

**Cause.** Jackson merges through another method of each deserializer, so every check had to be written twice. That on sorted keys compared sizes, which the map's earlier entries made up for.

**Options.** Mending the map and the arrays was a few lines, but would have been [the second such repair](keys-and-fields-were-guessed.md), and would have left the case that we could not find. Refusing ends them all, and removed the second path.
No document offered the annotation. A body's class is not declared, so the refusal comes at its first request and not at start. On a record's component the annotation has nothing to merge into, and is ignored, so no call's answer becomes unreadable.

**Test.** `MergedFieldsTest`, whose earlier cases pinned what merging kept.

**Staged on real nodes.** We sent seven kinds of merged field to three nodes, each in a class and in a record. 2a26d29 dropped a value in four classes: a sorted map, one within another map, a map that ignored case, and a sorted set. So any of the last three may be the second field. Now every class is refused, and every record is refused or keeps all its values.
