# An approved hold expired while its repeat waited for a connection behind refused refunds

What is left open here was ended by [one rule for calls in doubt](../calls-in-doubt.md).

**Fixed for a service that refuses with a status.** Approved holds expired, and their buyers were refunded.

**How it showed.** Found by a tester, on real processes, who killed the owner while the provider was refusing refunds. Approved holds expired after 13 of 19 kills at e5fba434, and after 3 of 11 at 50b9371e.

**Cause.** A timer's wait for a repeated call [stands still while that call is unwritten](connecting-used-up-the-wait.md), unless the latest attempt at the service has failed.
That exception is meant for a service that cannot be reached, but a refund's status counted as such a failure. So the 800 ms ran out while the charge's repeat was still waiting for a connection.

**Fix.** Only an attempt that got no response makes the wait run on. Any response, whatever its status, makes it stand still again.

**Tests.** `SlowTransportTest.aStatusThatRefusesAnotherCallDoesNotMakeConnectingCount` failed without the fix. The test after it guards the bound.
`aFailureOfLongAgoDoesNotMakeConnectingCount` now uses a failure with no response, since one with a status would no longer test anything.

**Cost.** After a takeover, a service that refuses with a status and is slow to take connections now delays timers in doubt as a healthy one does, by ten seconds at most.

**Still open.** If the refunds time out or are hung up on, the wait runs on as before. That is the open part of [the older bug](connecting-used-up-the-wait.md).
