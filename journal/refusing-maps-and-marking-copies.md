# Refusing maps, and marking copies

Two guesses had each been patched twice, and still gave wrong answers. Both are deleted. No format changed, and nothing here was timed.

**A map's lookup.** [Probing a map](bugs/a-sorted-map-loses-its-comparator.md) missed a final sigma, and every rule but case and scale. A value is now refused if it holds a map with a lookup of its own, and does not once it is read back.
So a constructor that makes the map passes. The declared type is only `Map`, so this cannot be seen at start. We had thought that a wrapper hides a comparator, but its keys' spliterator shows it.
Refusing every wrapper would close the last gap, and stop many right programs. Maps that format 7 marked read as before, and keep their mark when written back.

**Accessors.** Storing fields refused records that 0.1.0 had stored through their accessors. Going back would [lose masked fields](bugs/accessor-changes-what-is-stored.md), and so would a second try through all accessors.
The second try therefore takes an accessor only for a field that holds a null, or that the constructor makes again from it.

**A moved map.** [Counts](bugs/a-moved-map-was-read-in-part.md) cannot tell half a copy from a whole one, so the author calls `markCopiedFrom`. It names the source, or else one copy's mark would vouch for a second.
The mark is a name in the object's catalog, which earlier releases ignore. A row would have kept an empty object listed. A move that has already taken effect in an object needs no mark.
