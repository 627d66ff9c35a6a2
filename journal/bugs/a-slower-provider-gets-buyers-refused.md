# A provider that only got slower had buyers refused

**Fixed for a sudden slowing, and narrowed for a gradual one. It came with [admission by answers](../admission-by-answers.md).**

**Found by** an independent test of that change. A provider with no limit went from answers of 0.1 s to 7 s, with holds of 10 s. From 20 to 40 s later, 2,282 of 4,000 buyers got 429, where the last release refused none. Every hold that was granted was paid.

**Cause.** Slow answers were taken for a queue on the way, so the pace that was measured was only the rate that had been admitted. Once an answer took over one and a half times the allowed wait, each round trip admitted less than the last.

**Fix.** Each attempt notes how many were under way as it left. A time that stays the same while those double or halve is the service's own, and is allowed on top of the wait (`AnswerTime`). The belief ends once the time grows by a fifth.
A sudden slowing shows this at once, since its first calls leave behind few others and its later ones behind many. On real nodes all 4,000 were paid.

**What failed.**

- To ask only for a doubling. Behind hundreds of abandoned attempts, five calls and eleven take the same time, and the queue was believed. The change must now be one that would show.
- To go by the latest answers alone. A gradual slowing then settled in waves that refused 28% for good, and never halved its calls. The pace of a queue is now also at most its calls over their time.
- To believe the time on a third of that change (ea071064). The gradual slowing then refused 2,348 buyers, where it refuses 3,957. But a link whose room wavers between 70 and 170 a second was believed too, and two runs of four lost 488 and 916 holds, where none had lost one.

**What is left.** A service that slows by degrees, to over half of a hold's time, looks just like a queue that grows, until refusals have halved its calls. In the test that costs most buyers of a minute, and then none.
While a service is that slow, a sale can grow by only about half in each round trip.

**Tests.** `CallDebtTest.aServiceThatOnlyGetsSlowerLimitsNoSale` and `oneThatGetsSlowerByDegreesLimitsItOnlyForAWhile` fail without the fix. `andNotAtAll` is expected to fail.
[a-slower-provider-gets-buyers-refused.py](../../faults/outside/mended/a-slower-provider-gets-buyers-refused.py) runs real nodes.
