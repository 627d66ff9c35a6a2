# A map with an illegal type of key was admitted

**Fixed.** The jar is refused at start.

**How it showed.** A jar whose map had a record for its key was admitted, and every turn of that type then threw.

**Found by** reading the code at fbaa771, as one of [the suspicions](suspicions.md).

**Cause.** The check at start asked only whether the key could be stored. Once such a jar had run, the history
refused the jar that mended the key. **Fix.** The check asks `StoredMap`.

**Test.** `SchemaHistoryTest.aMapWithATypeOfKeyThatNoMapCanHaveIsRefusedAtStart`. **Cost.** None.

**Review.** Its test fails without the fix.
