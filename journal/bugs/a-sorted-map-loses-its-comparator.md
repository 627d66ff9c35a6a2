# A sorted map reads back without its comparator

**Open.** Its entries and their order are kept. A record that sorts its map in its constructor is not affected.

**Found by** an independent test of stored values, at 965d927b. A `TreeMap` that ignores case read back as a map in which `get("ann")` was null.

**Cause.** A comparator is code, and cannot be stored.

**What was tried.** We refused a sorted map whose order was not known to agree with `equals`. Two independent tests of an upgrade then showed right programs getting 500, and their saved timers failing, for a `TreeMap` of decimals or records.
A map inside `Collections.unmodifiableMap` still got through. Nothing tells a harmless comparator from a harmful one, so the refusal was undone.

**Test.** `CodecTest.aSortedMapStillFindsItsKeysByItsComparator` is expected to fail.
