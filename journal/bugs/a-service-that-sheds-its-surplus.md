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

On real nodes, with 400 buyers a second and a provider of 100, on a busy machine:

| the provider | not charged in time, before | after |
|---|---|---|
| answers the surplus with 429 | 5,924 of 7,500 | 21 of 2,316, 6 of 2,360, and with the last build 14 of 2,275 |
| closes connections beyond 20 after 1.5 s | 7,317 of 7,976 | 32 of 1,668, and with the last build 95 of 1,643. None expired, but that run **failed** the script, which allows one in twenty |

**Cost: a service that refuses over four attempts in seven at any load is taken for full, for 5 to 20 s.** It used to be for good, with nine buyers in ten refused.
Only refusing buyers tells the two apart: a full service keeps its pace, and the other's follows the calls. So in each second of that, a refusal counts double if the pace is steady, and half if it is not.
At 70% and 100 buyers a second, 256 were refused, and none after ten seconds. At 80% it took half a minute. A service whose room falls from 1,000 to 100 a second lost 728 holds that way, where it lost 685.

Refusals also go on counting when no new call has been taken for a second. At a service of 20 a second that was common, and let hundreds of buyers in each time.

**What failed** (0a9d1887). To learn a service's own part of refusals as [its own time](a-slower-provider-gets-buyers-refused.md) is learned. The sale shrinks within two seconds, and at that rate the part is too noisy to be seen to stay the same: 1,043 of 3,000 were granted, and with slower averages 780 of 6,000.

The first version also limited a service that refuses every first attempt and answers later ones, and it charged a refusal at the pace of one answer. `PaceStoriesTest` caught both. Now some new calls must be taken at once too, and one refusal counts for a quarter of a second at most.

The weights and the nine attempts [have since changed](several-nodes-lost-holds-at-a-shedding-provider.md), since several nodes lost holds by them.

**What is left.** The holds that come before the first repeat is answered, as with [any crowd](a-crowd-swamps-a-small-provider.md). And a service that [leaves connections unaccepted](a-cold-sale-charged-too-late.md) refuses nothing, and is found by another sign.

**Tests.** `CallDebtTest.aServiceThatRefusesItsSurplusLimitsTheSaleToo` fails without the fix, and `aServiceThatRefusesMostAttemptsAtAnyLoadLimitsNoSale` is expected to fail.
[a-provider-sheds-its-surplus.py](../../faults/outside/mended/a-provider-sheds-its-surplus.py) runs real nodes.
