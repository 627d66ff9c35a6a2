# A provider's large error pages shut a show

**Mended.** A response whose status is no answer needs no room, so it cannot be taken for an answer that was missed.

**How it showed.** A provider refused 600 charges with error pages of 60 kB. The holds had not expired 90 s after their time, and the show answered only 429. At fd075b4 they were 19.5 s late. No node failed.

**Found by** a tester of [the fix that caused it](a-missed-answer-found-no-slot.md), on real processes.

**Cause.** A page that found no room counted as a missed answer, whose repeat the timers await without bound. Those repeats starved among the other failing calls, at 50 a second.

**Fix.** The transport skips the body of a response that is no answer. A missed call's repeat is urgent, and a call that fails no longer sets room aside.

**Tests.** `HttpCallsTest.anErrorPageNeedsNoRoom` and `MissedAnswersTest.notEvenIfHundredsOfThemAreLarge`.

**Cost.** None was measured. The repeats of missed calls may now use the slots that are kept for urgent attempts.
