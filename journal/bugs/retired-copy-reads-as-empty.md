# A retired value's copy read as empty

**Fixed.** A `name#retired` cell keeps nothing between reads.

**How it showed.** Once a jar had found `line#retired` empty, it still did after an overwrite had made the copy. A turn that moved the value out and cleared the copy destroyed it.

**Found by** an independent test of stored values, at 965d927b.

**Cause.** `Slot.keepRetired` writes a copy behind its declaration's back. So `StoredCell` went on remembering "empty". The copy's schemas are listed under the original's name, too,
so a jar could clear a copy that it knew only in part, or look in a map's copies with another type of key and find nothing.

**Fix.** Such a cell caches nothing, each write there checks the value that it meets, and a map of copies checks its keys against the original's.

**Cost.** Each read of a copy decodes it. Clearing a copy waits for a jar that has, or has retired, all of its components.

**Tests.** In `RollbackTest`: `aCopyIsSeenByACellThatHadFoundItsPlaceEmpty`, `aCopyIsClearedOnlyByAJarThatKnowsAllOfIt` and `aMapsCopiesAreNotReadWithAnotherTypeOfKey`.
