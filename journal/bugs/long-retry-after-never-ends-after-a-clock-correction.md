# After a fast clock was corrected, a long `Retry-After` never ended

**Found by** an independent test of the core, after [the fix for spinning](long-retry-after-starves-other-retries.md).

**How it showed.** Clocks that were a day fast were corrected. A call that was then told to wait 640 s had no repeat in 1,408 s.

**Cause.** A lane's stored times then run ahead of the clock, by a lead that is kept only in memory. The object was evicted during the wait, and each load began the wait again.

**Fix.** A lane that finds its times ahead has all of them come up, even the longest waits (`Backoff.dueBy`). Each is then reckoned anew from the service's own time, which is stored beside it. No stored bytes changed their form.

**Cost.** Until such a lane is empty, each load rewrites its waiting entries.

**Test.** `RetryAfterTest.aWaitThatOutlastsAnEvictionEndsOnTimeAfterAClockWasSetBack`.
