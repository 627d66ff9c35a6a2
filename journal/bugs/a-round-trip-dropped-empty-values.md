# An old jar dropped an answer's new component if it was empty

**Mended.** Any field that the jar passes over makes such an answer wait for a jar that knows it.

**How it showed.** A release added a component to an answer, made a call, and was rolled back. The old jar handled the answer for good without that component, if it was an empty list, an empty map or a record of nulls. So it did with a new constant that it read as null and then left out.

**Found by** a tester of [the fix that caused it](an-answer-lost-a-new-component.md), on real processes. fd075b4 had waited rightly for the empty values, but not for the constant.

**Cause.** `RoundTrip` compared only the values within lists and objects, so one that had none matched a field that was missing.

**Fix.** The comparison wants a list for a list and an object for an object, and makes no exception for constants.

**Test.** `CallValuesTest.alsoIfItIsEmpty` failed without the fix.

**Cost.** More answers wait after such a rollback, and their objects' timers with them.
