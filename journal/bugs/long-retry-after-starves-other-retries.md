# A long `Retry-After` made nodes spin, and kept other calls from being repeated

**Found by** an independent check of clients' records against the promises, and by a review of the code.

**How it showed.** A provider told the charges of 400 shows to come back in two minutes. Ten other shows' charges then got one 503 each and were not repeated, so eight of their holds expired.
With only three calls waiting, idle nodes used 0.64 cores in place of 0.14.

**Cause.** `Waker` took any alarm over four seconds away for a sign that the clock had been set back, and served it at once, ahead of those that were due. But a `Retry-After` may be an hour.
The object woke, set the same alarm, and was woken again. Only 256 objects are woken at a time, so that many shut out the rest.

**Fix.** An alarm is no evidence about the clock. `Waker` compares the clock with its last reading, and wakes each object once if it has gone back by over a second.
An alarm that was reckoned before such a step, and arrives after it, is due at once. `Agenda` now serves alarms only in order.

**Cost.** A step back of under a second delays retries by as much.

**Not chosen.** Capping each alarm at four seconds is one line, but would load every waiting object 900 times in an hour.

**Tests.** `RetryAfterTest.objectsThatWaitNeedNoWorker` and `aCrowdThatWaitsHoldsUpNoOtherRepeat`.
