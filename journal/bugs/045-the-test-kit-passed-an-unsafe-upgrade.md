# The test kit passed an unsafe upgrade

**Fixed.** `assertCanFollow` fails if the earlier jar lacks a class.

**How it showed.** The earlier jar kept its records in a library that was not fetched with it, and a change from `int` to `long` passed.

**Found by** the search for broken promises at fbaa771, which reproduced it in a unit test.

**Cause.** A class that the jar lacked came from the test's class path, so the new record was compared with itself.

**Fix.** `EarlierJar` takes only the JDK, the API, Jackson and SLF4J from there. The kit also checks [partly checked types](043-a-renamed-cell-seemed-empty.md) as a cluster does, and gives a
test the 503 of a request that needs another jar.

**Test.** `UpgradingTest.aClassThatTheEarlierJarLacksIsNotTakenFromTheNewCode`. **Cost.** A test needs the earlier jar's libraries too.

**Review.** The test that first showed the bug passes. It and the project's own test fail if a missing class comes from the class path again.
