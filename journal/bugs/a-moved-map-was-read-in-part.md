# A moved map was read in part, or out of date

**Fixed** by [the author's mark](../refusing-maps-and-marking-copies.md). The counting that is described here came first, and is deleted.

**How it showed.** A review of [the catalog](../an-objects-catalog.md) recorded it. The jar with both names wrote one entry to both maps, and the next jar then served the new map without the others, or with values that an old node had since changed.

**Cause.** Any write counted as the whole copy, which is true only of a cell.

**Fix.** `MapCopies` asks for evidence, and the object waits without it.

- Until a move takes effect, the new map must have at least as many entries as the old. We count rather than compare keys, since a move is how a map changes its keys.
- A map that has fallen behind stays so until one instance has written all its entries.

Having the author say when a copy is whole would be exact, but would stop every move that was written for 0.1.0. Nothing new is stored.

**Cost.** Until an object's first write under the moving jar, each load counts both maps. While a map is behind, each turn that writes it reads one more row. A copy that is meant to be smaller must empty the old map.

**The first fix guessed.** It stopped counting after 32 MB of both maps, and then took the copy for whole. Counting now goes on to 512 MB, and a count that is cut short shows nothing: such a map must be emptied once it is copied. We have not timed the longest count.

**An independent test of stored values** then got two unfinished copies past the count. Two maps that moved to one were compared with it singly; they are now summed. And our own advice, to empty the old map while copying it, made the new one the longer at half way. The advice is now to empty it at the end.

**What counting left open.** Half of a copy that drains its source leaves the same rows as a whole one that changes its keys. Likewise for one that makes several entries of one, or of a cell. Only the author's word could tell them apart, and asking for it would shut objects that 0.1.0 has rightly moved. What fell behind before 0.1.0 left no trace.

**Tried, and undone.** We took an empty source for that word: an object waited while the old cell or map held anything. That caught the half-copied cell, and gave 503 in five stories whose copies were whole, as 0.1.0's guide has them made.
Recording more cannot help, since an author who means to keep only half runs the very turns of one who stopped half way.

**Tests.** `MovedMapTest`.
