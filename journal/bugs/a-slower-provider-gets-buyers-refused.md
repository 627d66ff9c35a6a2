# A provider that only gets slower has most buyers refused

**Found** by an independent test of admission by answers, which brought it. It is open at 9520fda2.

**How it shows.** 200 buyers a second ask for holds of 10 s. The provider has no limit, and its time for a charge goes from 0.1 s to 7 s. From 20 to 40 s later, 2,282 of 4,000 buyers got 429, and in an earlier run 2,338. Every granted hold was paid. No call waited, so A7 gives no reason to refuse.

2d95dd09 refused none. Nor is any refused if the provider takes 7 s from the start. With holds of 3 s and a provider that slowed to 2 s, about 45% were refused.

**Cause,** by reading. `Pace.onAnswer` takes a longer answer time for a queue, and then measures the pace, which is only the rate that it has itself admitted. It allows as many open calls as that pace answers in the best answer time and one and a half waits. If an answer takes longer, each round trip admits less than the last. The best time is forgotten only once no call is open.

**To try.** An answer time that stays the same while the open calls halve is no queue, and can become the best time.

**Test.** [a-slower-provider-gets-buyers-refused.py](../../faults/outside/open/slow/a-slower-provider-gets-buyers-refused.py).
