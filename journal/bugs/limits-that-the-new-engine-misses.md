# Four small limits that the old engine kept and the new one misses

**Open.** None loses a write or gives a wrong answer. No fix has been tried.

**Found by** [running the old tests' limits on the new engine](../tests-across-the-new-engine.md).

| case | old limit | now | the test that is expected to fail |
|---|---|---|---|
| a read behind overdue timers while the log is full | waits, and the next owner answers it | 429, `log_full` | `ManyTimersTest.aRequestBehindTimersThatWaitForRoomInTheLogGoesToTheNextOwner` |
| one object's timers that fire while the log syncs nothing | at most 8,000 | all 12,000; another test bounds them at 25,000 | `ManyTimersTest.atMostEightThousandOfOneObjectsTimersFireInOneWaitAtTheGate` |
| a kept refusal that is alone in its entry | under 77 bytes | 84, with its object's label | `RequestKeysTest.aKeptRefusalCostsLittleMoreThanItsKeyEvenWithItsLabel` |
