# Refusing maps, and marking copies

Two guesses had each been patched twice, and still gave wrong answers. Both are deleted.

## A map's lookup

[Probing a map](bugs/a-sorted-map-loses-its-comparator.md) missed a final sigma, and every rule but case and scale. Now we look at what the map is:

| the map goes by | what happens |
|---|---|
| `equals`, or a natural order that agrees with it | It is stored as its entries |
| `String.CASE_INSENSITIVE_ORDER`, or the natural order of decimals or records | It gets format 7's mark, and reads back with that very comparison |
| identity, another comparator, or a `get` from outside the JDK | It is refused, unless the value has such a map again once it is read back |

So a constructor that makes the map passes, and whatever was read can be written back. The declared type is only `Map`, so none of this can be seen at start.

**Tried first** (a1399635): refusing the second row too. That deleted little more, and stopped programs whose sorted maps of prices had never given a wrong answer. It also left the sigma unfound in what was already stored.

**Wrappers.** That attempt looked through `Collections.unmodifiableMap` by its keys' spliterator, which shows a comparator but not an author's class, and nothing of a descending view.
Reflection needs `--add-opens`, which an author's tests would lack. Refusing every wrapper would stop many right programs. But a wrapper's serial form is public, and `ObjectOutputStream.replaceObject` is handed the wrapped map before any of it is written.
The same goes for a sorted map's ranges, whose `get` is their map's. A `LinkedHashMap`'s reversed view has no serial form, and is reversed again.
In two runs of a loop on a shared machine, storing a record with a wrapped map of five entries took 1.1 and 1.3 µs, against 0.82 and 0.85 before. A bare map took 0.5 and 0.8, against 0.75 and 0.78. Types without a map pay nothing for this.

**What it costs authors.** A comparator that only orders, and a library's map that goes by `equals`, cannot be told from those that do more, so they are refused too.

**An old mark does not say which comparator earned it.** For a time it read as `CASE_INSENSITIVE_ORDER`, so a map made with `comparing(String::toLowerCase)` took a dotless i for an i. We held that no reader could do better, but a reader need not answer.
A key that is not stored as it is spelt is now looked up in all three usual ways: by that order, in lower case and in upper case. If they disagree, `get` throws, and says to make the map in its record's constructor.
Format 11 adds a second mark for `CASE_INSENSITIVE_ORDER` itself, so that new maps never throw. An old one keeps its mark when it is written back.
What 0.1.0 never stored stays lost: a comparator that also stripped spaces, say, lost that as the map was stored. To refuse every miss would stop all right programs too.

## Accessors

Storing fields refused records that 0.1.0 had stored through their accessors. Going back would [lose masked fields](bugs/accessor-changes-what-is-stored.md), and so would a second try through all accessors.
The second try therefore takes an accessor only for a field that holds a null, or that the constructor makes again from another value. At first an equal copy counted too, which let a refused map through as `Map.copyOf` of it.

## A moved map

[Counts](bugs/a-moved-map-was-read-in-part.md) cannot tell half a copy from a whole one, so the author calls `markCopiedFrom`. It names the source, or else one copy's mark would vouch for a second. It also covers what had moved to that source, which the jar can no longer name.
The mark is a name in the object's catalog, which earlier releases ignore. A row would have kept an empty object listed.

Only a move that has already taken effect in an object needs no mark. We had also excused a map from before catalogs, and one that a jar without its source had written, but either may be half a copy.
A move that was finished before marks existed leaves other objects waiting. To let them through we would have to keep the count, or trust every old copy. So their author says `app.retired`, which is the same word given once for all objects, and the error says so.
