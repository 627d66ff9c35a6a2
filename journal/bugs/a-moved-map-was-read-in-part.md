# A moved map was read in part, or out of date

**Fixed for maps of up to about 16 MB, and open for the cases at the end.**

**How it showed.** A review of [the catalog](../an-objects-catalog.md) recorded it. The jar with both names wrote one entry to both maps, and the next jar then served the new map without the others, or with values that an old node had since changed.

**Cause.** Any write counted as the whole copy, which is true only of a cell.

**Fix.** `MapCopies` asks for evidence, and the object waits without it.

- Until a move takes effect, the new map must have at least as many entries as the old. We count rather than compare keys, since a move is how a map changes its keys.
- A map that has fallen behind stays so until one instance has written all its entries.

Having the author say when a copy is whole would be exact, but would stop every move that was written for 0.1.0. Nothing new is stored.

**Cost.** Until an object's first write under the moving jar, each load counts both maps. While a map is behind, each turn that writes it reads one more row. A copy that is meant to be smaller must empty the old map.

**Still open.** Counting stops after 32 MB of both maps, or some 130,000 small entries in each. A cell that is spread over a map cannot be counted at all. What fell behind before 0.1.0 left no trace.

**Tests.** `MovedMapTest`, in which `aMapTooLargeToCountWaitsForTheRestToo` is expected to fail.
