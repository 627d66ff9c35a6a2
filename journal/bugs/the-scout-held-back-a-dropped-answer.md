# The scout held back an approval that had found no room

**Fixed.** A response that the destination counts as an answer is reported at once, even if there was no room for its body.

**How it showed.** Found by a tester of the calls, by reading, and then shown in a test of the transport only. It was caused by [the fix for an old address](calls-stayed-at-an-old-address.md).
After ten seconds of failures, a call's 200 found no room. `Scout` kept that outcome while it connected to another address and tried the call there, which can take a second and then a whole time-out.
Until the runtime hears that [an answer was let go](a-missed-answer-found-no-slot.md), no timer waits for it, so an approved hold could have expired meanwhile.

**Cause.** Such an attempt ends as failed, and the scout took that for a failure of the address.

**Fix.** `Call.wasServed` counts it as served.

**Test.** `ScoutTest.anAnswerThatFindsNoRoomIsNotHeldBackForATrial` was seen to fail without the fix.

**Cost.** None is known.

**A tester's attack, at e7fbcd98.** The tester read the change, found no fault, and staged no answer that lacked room. The earlier cases of a moved name and of large error pages held, once each. The changes to ScoutTest removed no assertion.
