# A service that shed its surplus got holds that it could not charge

**Fixed, at a cost.**

**Found by** reasoning about [admission](../admission-by-answers.md), and then shown in a test. A provider answers 100 calls a second promptly, and refuses the rest with 429. A show that was asked for 400 granted them all.
So it was with one that [is slow to close surplus connections](a-slow-denial-defeated-pacing.md).

**Cause.** Nothing queues, so no pace was measured.

**Fix.** A service that turns new calls away, and takes others when they are repeated, is full. Each such refusal takes the time of 1.75 answers off the allowed wait (`Pace.onRefusal`). So a sale settles where four attempts in seven are refused. A hold of 10 s has nine attempts, and about one in a hundred fails them all.
Only 429, 5xx and connections that fail count. A call that is refused for its own sake is never taken when repeated, and nor is any in an outage.

| in `CallDebtTest`: carried and asked for, a second | first 20 s: granted, late | next 20 s |
|---|---|---|
| 100 and 400 | 2,017, 1 | 2,019, 0 |
| 1,000 and 3,000 | 20,022, 0 | 20,165, 0 |
| 20 and 1,000 | 496, 199 | 276, 0 |

**Cost: a service that refuses over four attempts in seven at any load is taken for full.** At 70%, about nine buyers in ten get 429, though 96% of holds would have been paid. At 45% none does. That is better than the holds that were lost, so the fix stays.

**What failed** (0a9d1887). To learn a service's own part of refusals as [its own time](a-slower-provider-gets-buyers-refused.md) is learned. The sale shrinks within two seconds, and at that rate the part is too noisy to be seen to stay the same: 1,043 of 3,000 were granted, and with slower averages 780 of 6,000.

**What is left.** The holds that come before the first repeat is answered, as with [any crowd](a-crowd-swamps-a-small-provider.md). And a service that [leaves connections unaccepted](a-cold-sale-charged-too-late.md) refuses nothing until its kernel's queue of them is full.

**Tests.** `CallDebtTest.aServiceThatRefusesItsSurplusLimitsTheSaleToo` fails without the fix, and `aServiceThatRefusesMostAttemptsAtAnyLoadLimitsNoSale` is expected to fail.
[a-provider-sheds-its-surplus.py](../../faults/outside/mended/a-provider-sheds-its-surplus.py) runs real nodes.
