# The Java client sends some collections in another order in each JVM

**Fixed.** Nothing ran twice, but a repeat from another process could get `OutcomeUnknown` with `key_reused` in place of its first answer.

**How it showed.** Found by a tester of the clients, who sent one value under one key from six JVMs. The body had a `Map.of` under `@JsonAnyGetter`, a `Map.of(…).values()`, or a `Set.of` in `Collections.unmodifiableCollection`.

**Cause.** `StableOrder` sorts only a `Set` or a `Map`, and an any-getter's map did not pass through it.

**Fix.** `StableOrder` replaces Jackson's writer of an any-getter's map with one that sorts it by the same rule. A getter that names its own serializer is left to that.

**Cost.** A client of this build may send such a map in another order than an earlier build did, so a repeat across that upgrade can get `key_reused`.

**A bare `Collection`** may wrap a list or a set, so sorting them all would change what a correct caller sends. Its spliterator tells which. One that has no spliterator of its own, such as `Map.of(…).values()`, is refused.

**Tests.** In `StableOrderTest`: `extraPropertiesAreSortedUnlessTheirOrderWasChosen`, `aViewOfAMapIsSortedToo` and the one after it.
