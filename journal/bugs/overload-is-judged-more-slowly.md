# An overload is noticed later, and forgotten later, than before

**Open.** It costs time and 429s, and never an answer's truth.

**Found by** [running the old tests' limits on the new engine](../tests-across-the-new-engine.md).

| case | old limit | now | cause |
|---|---|---|---|
| waves of 5,000 that each take 25 ms | cut back by 3 s | admitted whole at 3 s, cut back by 5.5 s | `CoDel` goes by the queue that arrivals find, which is half a wave |
| a crowd whose waves take 8 ms once it is held back | stays held to 512 | is let in whole | the target is 10 ms of work, so it grows |
| a crowd that waits only for its worker | 20 ms of work queued | 10 ms | `CoDel` does not tell the loop's wait from the worker's |
| ten times an owner's capacity of 300 | at most 360 reach it | 375 | `Throttle` widens by a quarter for each answer |
| an owner that refused everything has room again | gets all 300 after 100 ms | gets 5 | the window reopens from one, by a quarter in each round trip |
| a second later, 3,000 a tick | gets 3,000 | gets 3,750, and refuses the excess | those who waited are still being sent |

The test's round trip is 10 ms. A shorter one reopens the window sooner.

**Not tried.** Each fix is a constant or a clause that also decides when the sale is refused, so it needs a run under overload. [Refusing early has its own cost](../one-rule-for-overload.md).

**Tests.** Three each in `CoDelTest` and `ThrottleTest` are expected to fail.
