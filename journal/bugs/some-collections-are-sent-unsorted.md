# The Java client sends some collections in another order in each JVM

**Open.** Nothing runs twice, but a repeat from another process can get `OutcomeUnknown` with `key_reused` in place of its first answer.

**How it showed.** Found by a tester of the clients, who sent one value under one key from six JVMs. The body had a `Map.of` under `@JsonAnyGetter`, a `Map.of(…).values()`, or a `Set.of` in `Collections.unmodifiableCollection`.

**Cause.** `StableOrder` sorts only a `Set` or a `Map`, and an any-getter's map does not pass through it.

**Why it is open.** A bare `Collection` does not say whether its order was chosen: the same wrapper may hold a list. Sorting it would change what a correct caller sends, which is worse. We did not try a fix for the any-getter.
Copy such a collection into a `Set` or a sorted list, and give an any-getter a `TreeMap`.

**Test.** `StableOrderTest.extraPropertiesAndViewsOfAMapAreSortedToo` is expected to fail.
