# Four small limits that the old engine kept and the new one misses

**Open.** None loses a write or gives a wrong answer. Three are met again.

**Found by** [running the old tests' limits on the new engine](../tests-across-the-new-engine.md).

| case | old limit | now | the test that is expected to fail |
|---|---|---|---|
| a kept refusal that is alone in its entry | under 77 bytes | 84, with its object's label | `RequestKeysTest.aKeptRefusalCostsLittleMoreThanItsKeyEvenWithItsLabel` |

**Met again:** a read now waits for room in the log, as the timers ahead of it do, and is not refused. And `FiringWindow` lets at most 8,000 of an object's fired timers wait at its gate. `ManyTimersTest` has both old limits back.
Our first try at the read spun: each empty batch of the worker's had the loop send it back, since "there is an arrival" had meant "there is something to refuse".

Timers also have their head start of 250 ms again (`MailboxTest`, `ManyTimersTest`). Its price is that a mass of timers which fall due together can hold up requests for that long.

**The kept refusal needs a new stored format.** The 8 bytes are the hash in the label, which an entry of many refusals pays once. No row that format 6 can read is shorter.
A row with its status in the template, no lengths and a digest of 96 bits would have 76 bytes. We did not make every cluster finish an upgrade for that alone.
