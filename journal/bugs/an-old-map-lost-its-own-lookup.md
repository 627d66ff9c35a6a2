# A map that 0.1.0 stored has lost its own lookup

**Open, and no reader can mend it.** Found by a review of [the rule for maps](../refusing-maps-and-marking-copies.md).

**How it shows.** 0.1.0 accepted a map with a comparator of its author's, such as one that strips spaces. Read back, its `get` misses keys that it found before.

**Cause.** Only the entries were stored. Later releases refuse such a map, so no new one comes about.

**Why it stays.** Its bytes are those of a plain map with the same entries. A reader that found `" Ann"` in the one, or threw, would do so in the other, and so break every right program.
Only the author knows the comparator. A record's constructor that makes the map gives it back to all stored values.

**Test.** `LooseMapTest.aMapThatAnEarlierReleaseStoredWithoutItsComparator…` is expected to fail.
