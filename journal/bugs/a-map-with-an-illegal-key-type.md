# A map with an illegal type of key was admitted

**Fixed.** The jar is refused at start.

**Cause.** The check at start asked only whether the key could be stored. A map keyed by a record passed, every turn of its type then threw, and the history
refused the jar that mended the key. **Fix.** The check asks `StoredMap`.

**Test.** `SchemaHistoryTest.aMapWithATypeOfKeyThatNoMapCanHaveIsRefusedAtStart`. **Cost.** None.

**Review.** Its test fails without the fix.
