# Map keys collided after an upgrade

**Fixed.** A record inside a map's key may neither lose nor gain a component.

**How it showed.** A jar dropped `row` from a seat that was a key, was admitted, and every read of a show with 1A and 1B got 500.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The check at start treated a key like any other record.

**Fix.** `Compatibility` compares the names within a key exactly, also where the same class was already compared outside one.

**Test.** `SchemaChangeTest.aMapsKeyKeepsItsComponents`. **Cost.** Other keys need another map.

**Review.** Its script passed on real processes, and its test fails without the fix. A reading of keys that are nested, retired, or changed by a later constructor found no way round it.
