# A moved map was read in part, or out of date

**Fixed for a map that replaces a map. The cases at the end have no fix.**

**How it showed.** A review of [the catalog](../an-objects-catalog.md) recorded it. The jar with both names wrote one entry to both maps, and the next jar then served the new map without the others, or with values that an old node had since changed.

**Cause.** Any write counted as the whole copy, which is true only of a cell.

**Fix.** `MapCopies` asks for evidence, and the object waits without it.

- Until a move takes effect, the new map must have at least as many entries as the old. We count rather than compare keys, since a move is how a map changes its keys.
- A map that has fallen behind stays so until one instance has written all its entries.

Having the author say when a copy is whole would be exact, but would stop every move that was written for 0.1.0. Nothing new is stored.

**Cost.** Until an object's first write under the moving jar, each load counts both maps. While a map is behind, each turn that writes it reads one more row. A copy that is meant to be smaller must empty the old map.

**The first fix guessed.** It stopped counting after 32 MB of both maps, and then took the copy for whole. Counting now goes on to 512 MB, and a count that is cut short shows nothing: such a map must be emptied as it is copied. We have not timed the longest count.

**What has no fix.** A cell that is spread over a map cannot be counted. A program that means to keep one element of a list, and one that forgot the others, leave the same rows. What fell behind before 0.1.0 left no trace.

**Tests.** `MovedMapTest`, in which `aMapThatHasOnlyPartOfACellWaitsToo` is expected to fail.
