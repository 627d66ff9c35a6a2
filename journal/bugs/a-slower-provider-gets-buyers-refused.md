# A provider that only gets slower has buyers refused

**Open. It came with [admission by answers](../admission-by-answers.md).**

**Found by** an independent test of that change. A provider with no limit went from answers of 0.1 s to 7 s, with holds of 10 s. From 20 to 40 s later, 2,282 of 4,000 buyers got 429, where the last release refused none. Every hold that was granted was paid.

**Cause.** Slow answers are taken for a queue on the way, so the pace that is measured is only the rate that was admitted. Once an answer takes over one and a half times the allowed wait, each round trip admits less than the last.

**The cure that we would try** notes with each attempt how many were under way as it left. If those that left behind half as many take just as long, it is no queue, and that time is the service's best.
To compare with the calls that are open at the answer would be wrong: in a real choke, answers get slower while those fall.

**Test.** `CallDebtTest.aServiceThatOnlyGetsSlowerLimitsNoSale` is expected to fail.
[a-slower-provider-gets-buyers-refused.py](../../faults/outside/open/slow/a-slower-provider-gets-buyers-refused.py) shows it on real nodes. None is refused if the provider takes 7 s from the start. With holds of 3 s and a provider that slowed to 2 s, about 45% were.
