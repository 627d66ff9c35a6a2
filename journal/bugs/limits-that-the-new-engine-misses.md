# Four small limits that the old engine kept and the new one misses

**Open.** None loses a write or gives a wrong answer. No fix has been tried.

**Found by** [running the old tests' limits on the new engine](../tests-across-the-new-engine.md).

| case | old limit | now | the test that is expected to fail |
|---|---|---|---|
| a kept refusal that is alone in its entry | under 77 bytes | 84, with its object's label | `RequestKeysTest.aKeptRefusalCostsLittleMoreThanItsKeyEvenWithItsLabel` |

**Met again:** a read now waits for room in the log, as the timers ahead of it do, and is not refused. And `FiringWindow` lets at most 8,000 of an object's fired timers wait at its gate. `ManyTimersTest` has both old limits back.
Our first try at the read spun: each empty batch of the worker's had the loop send it back, since "there is an arrival" had meant "there is something to refuse".
