# The Java client sends some collections in another order in each JVM

**Fixed for an any-getter, and open for a bare collection.** Nothing runs twice, but a repeat from another process can get `OutcomeUnknown` with `key_reused` in place of its first answer.

**How it showed.** Found by a tester of the clients, who sent one value under one key from six JVMs. The body had a `Map.of` under `@JsonAnyGetter`, a `Map.of(…).values()`, or a `Set.of` in `Collections.unmodifiableCollection`.

**Cause.** `StableOrder` sorts only a `Set` or a `Map`, and an any-getter's map did not pass through it.

**Fix.** `StableOrder` replaces Jackson's writer of an any-getter's map with one that sorts it by the same rule. A getter that names its own serializer is left to that.

**Cost.** A client of this build may send such a map in another order than an earlier build did, so a repeat across that upgrade can get `key_reused`.

**Why the rest is open.** A bare `Collection` does not say whether its order was chosen: the same wrapper may hold a list. Sorting it would change what a correct caller sends, which is worse.
Copy such a collection into a `Set` or a sorted list.

**Tests.** `StableOrderTest.extraPropertiesAreSortedUnlessTheirOrderWasChosen` failed without the fix. `aViewOfAMapIsSortedToo` is expected to fail.
