# A record's accessor changed what was stored

**Fixed.** A record's fields are stored, whatever its accessors show.

**How it showed.** A card whose `number()` masks its field read back with `****1111` in that field.

**Found by** an independent test of stored values, at 965d927b.

**Cause.** The check that a value reads back compared two encodings, so it missed whatever encoding itself loses. Both came through the accessors.

**Fix.** The generated writer reads fields. JSON still shows what accessors return. Refusing a masking accessor would have failed programs that can simply be made right.

**What failed first.** Two independent tests of an upgrade found an unchanged jar failing, whose accessor stood in for a null `Optional`. There the accessor is still asked. The same change also refused [some sorted maps](a-sorted-map-loses-its-comparator.md).

**Cost.** No format changed, and what was stored masked stays so. An accessor no longer keeps a field off the disk, and no check at start can show that. The changelog has the step.

**Tests.** In `CodecTest`: `aRecordKeepsItsFieldsWhateverItsAccessorsShow` and `anAccessorMaySayWhatANullOptionalMeans`.
