# A longer dial expired an approved hold

**Fixed, by undoing [the fix that caused it](a-short-time-out-never-connected.md).** No release had it.

**How it showed.** Found by a tester of that fix. A destination had a time-out of 400 ms, and the first of its two addresses was silent. The owner died with an approval unsaved, and the timer fired at 1.8 s, while the repeat reached the provider at 3.5 s. That happened in three runs of three.

**Cause.** A dial lasted three seconds at least, and only its failure moves on to the next address. Once an attempt has failed, connecting counts against the timer's 800 ms.

**Test.** The expected failure `HttpCallsTest.aHandshakeThatOutlastsTheTimeOutServesALaterAttempt` fails the build if a dial outlasts its time-out again.

**Cost.** The earlier bug is back, which only delays calls.
