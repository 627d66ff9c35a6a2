# A sorted map reads back without its comparator

**Fixed** by [refusing such maps](../refusing-maps-and-marking-copies.md), but for the three orders of the JDK that can be kept exactly. The probing that is described here came first, and is deleted. A record that sorts its map in its constructor was never affected.

**Found by** an independent test of stored values, at 965d927b. A `TreeMap` that ignores case read back as a map in which `get("ann")` was null.

**Cause.** A comparator is code, and cannot be stored.

**Tried first, and undone.** We refused a sorted map whose order was not known to agree with `equals`. Two independent tests of an upgrade then showed right programs getting 500, and their saved timers failing, for a `TreeMap` of decimals or records.
A map inside `Collections.unmodifiableMap` still got through.

**Fix.** We store what the map does. As it is written, it is asked for each of its keys with every letter in its other case, or at another scale, which also works through a wrapper or a lambda. If it finds them, or sorts records by their own order, it gets a mark and reads back as a `LooseMap`.
That holds in cells, maps, calls, messages and feeds. The stored entries keep their order, and only a miss consults the comparison, so a later jar's `compareTo` can merge or lose none.

**The first form of that found too much,** as an independent reader saw. It changed one letter of one key, so a map that ignored case only in a link's host came to ignore it in the path too. It also took the dotless i for an i. Such letters now match only themselves, also under `CASE_INSENSITIVE_ORDER`, which took them for one.

**Cost.** Five bytes for such a map, and one look-up whenever a map of text or decimals is written, or one for each key if it is loose. We did not time it. Other maps have the same bytes as before.

**What probing left open.** A final sigma, a dotless i, a wrapped map of records, and every comparator that takes other keys for one, as by stripping spaces.

**Tests.** `SortedMapsTest`, `LooseMapTest` and `StoredTypesTest`.
