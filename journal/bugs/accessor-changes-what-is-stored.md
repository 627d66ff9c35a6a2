# A record's accessor changed what was stored

**Fixed.** A record's fields are stored, and its accessors are not called.

**How it showed.** A card whose `number()` masks its field read back with `****1111` in that field. And a `TreeMap` that ignores case read back as a map in which `get("ann")` was null.

**Found by** an independent test of stored values, at 965d927b.

**Cause.** The check that a value reads back compared two encodings, so it missed whatever encoding itself loses. Both came through the accessors, and neither has a map's comparator.

**Fix.** The generated writer reads fields. JSON still shows what accessors return. `SortedMaps` refuses a sorted map whose order is not known to agree with `equals`,
unless a constructor sorts it likewise as it is read. Refusing a masking accessor would have failed programs that can simply be made right.

**Cost.** No format changed, and what was stored masked stays so. An accessor no longer keeps a field off the disk, or stands in for a null `Optional`.
A harmless comparator is refused too, since nothing tells it from a harmful one. Comparators are told apart only by class, and a sorted map inside `Collections.unmodifiableMap` is not seen.

**Tests.** In `CodecTest`: `aRecordKeepsItsFieldsWhateverItsAccessorsShow` and `aSortedMapThatWouldFindOtherKeysIsRefused`.
