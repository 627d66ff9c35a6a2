# A fold could not change its view's list

**Fixed.** A relay decodes a view, and each change that it folds, with lists and maps that may be changed.

**Found by** an independent test of the clients, which took the Javadoc of `Feed.json` at its word. The watcher was closed with 1011 at the first change.

**The cause.** Every decoded list and map refused changes, as those of stored values must. Only arrays could be changed.

**The fix.** `Codec.changeable` binds a scoped value, which `Containers` asks. A map that ignores case, or holds decimals, finds the same keys as before and keeps its order.

**Not chosen.** Correcting the Javadoc would make each fold copy its view. Copying a decoded value would run its records' constructors twice, and decoding it through a tree takes several times a large view's memory.

**The test.** `MirrorTest.aFoldMayChangeTheListsAndMapsOfItsViewAndOfItsChange`.

**The cost.** One look at a scoped value for each list or map that is decoded anywhere. We did not time it.
