# An answer with a constant that only the new jar has did not hold up its time-out

A release added a constant to a call's answer. Under the earlier jar the provider said 200 seventeen times, and the hold expired.

**Found by** a tester of the operator's tools, on real processes at 59f0a8b.

**Cause.** The answer counted as unreadable, which is the service's fault, and not as needing another jar.

**Fix.** If an answer cannot be read, and the jar that made the call expected a constant that this one neither has nor has retired, the answer waits for another jar.

**Test.** `RollbackTest.aTimeOutDoesNotPassAnAnswerWithAConstantThatThisJarLacks` fails without the fix. The first case now ends with its hold paid.

**Cost.** Under such a jar, an answer that is unreadable for any other reason waits too.

**Review.** A tester had 16,000 holds approved in this way, and all were paid. With 17,000 some expired, [which is mended](a-waiting-answer-was-forgotten.md).
