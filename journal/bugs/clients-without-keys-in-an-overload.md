# In an overload, clients without keys missed two old limits

**Fixed,** since [such requests are known by their content](../overload-at-the-full-rate.md#who-is-refused). The table is from before that. It cost refusals and time, and never an answer.

**Found by** [running `ThrottleTest`'s old workload on the new throttle](../tests-across-the-new-engine.md#the-second-review). The throttle [tells a crowd that returns from one that leaves](../ending-an-overload.md) by its keys. The test's requests had none of their client's, and were given some.

| without keys | the old limit | now |
|---|---|---|
| refusals for 100 answers, when 1,000 clients come straight back | 100 to 200, met at 039f4aab | 256 while an answer earned three refusals. Met again with two |
| requests sent on in the tenth tick after an object has room again, of 300 that come | 300, missed at 039f4aab too | 337, since a backlog is left |

A tenfold crowd without keys also waits 250 ms for its refusals, with tens of thousands of requests at the entry node where 360 with keys would be.

**Tests.** `ThrottleTest.clientsThatComeStraightBackGetFewRefusalsForEachAnswer` runs with and without keys. `aBacklogOfClientsWithoutKeysIsGoneWithinTenTicksToo` now passes.
