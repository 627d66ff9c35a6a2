# After a suspension, an expiry passed an approval that was waiting

**Mended.** A parked timer now waits for its object's awaited answers, as any other timer does.

**How it showed.** After a rollback, approvals waited for another jar, and their holds' expiries with them. An operator suspended the objects, upgraded, and resumed them during an outage of the provider. Every such hold expired.

**Found by** a tester of the operator's tools, on real processes at fd075b4.

**Cause.** Only a timer's ordinary turn looked at the object's notes of answered calls. A suspended object parks its timers without that look, and the replay fired them without one too.

**Fix.** `Replay` pauses before a timer while such a call is open. That covers a timer that was parked for any reason. A sibling is mended with it: an answer that is too large to park with its call now leaves a note.

**Tests.** `ForeignCallsTest.alsoByATimerThatASuspensionHasParked` and `AnswerSizesTest.norAfterAResumeOneThatWasTooLargeToParkWithItsCall` failed without the fix.

**Cost.** After a resume or a retry, such an object's requests wait until the service has repeated its answer. They did so already if nothing was parked.

**A tester's attack, at 8d07ee8.** The tester read the replay for a deadlock and saw none, and reran the earlier case once, in which all eight holds were paid. The tester did not stage the answer that is too large to park.
