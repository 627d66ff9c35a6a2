# A service that sheds its surplus gets holds that it cannot charge

**Open.**

**Found by** reasoning about [admission](../admission-by-answers.md), and then shown in a test. A provider answers 100 calls a second promptly, and refuses the rest with 429. A show that is asked for 400 grants them all.
So it is with one that [is slow to close surplus connections](a-slow-denial-defeated-pacing.md), or [leaves them unaccepted](a-cold-sale-charged-too-late.md).

**Cause.** Nothing queues, so no pace is measured. The failures look just like those of a provider that fails a part of its calls at any load.

**Weighed, and not built.** To count failed calls as debt throttles that second provider to nothing, once it fails a quarter. Telling the two apart takes probing: admit little more than the best rate of answers, and now and then twice that. By arithmetic, a fifth of the holds would still fail at first.

**Until then,** declare the provider's limit as the destination's rate or concurrency.

**Test.** `CallDebtTest.aServiceThatRefusesItsSurplusLimitsTheSaleToo` is expected to fail.
