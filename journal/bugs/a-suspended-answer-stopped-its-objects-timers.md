# A suspended answer stopped its object's timers

**Its mechanism is gone, with [the rule for calls in doubt](../calls-in-doubt.md).**

**How it showed.** Only the title of the report survives, and we did not reproduce it.

**The likely cause.** An answer that could not be handled was noted in memory and on disk, and any such note held back every timer of the object, and then its requests. A suspension could leave such a note.

**The fix.** There are no such notes now. An answer that a suspension parks keeps its own call in doubt. Only the timers that guard that call wait, and they fire once the answer is handled or dropped.

**The tests.** `CallOrdersTest.timersFireOnceAnAnswerThatASuspensionParkedIsHandledOrDropped` and `CallsInDoubtTest.aParkedAnswerHoldsBackOnlyTheTimersThatGuardItsCall`.

**Staged on real nodes.** On three nodes, a suspension parked an answer and its time-out. The answer was kept or dropped, with and without a kill of all nodes. After `resume`, that timer and a new one fired in all four cases.
But so they did at 2a26d29, so this is not the first report's story. By reading, that build left a note if a call and its answer were too large to park, which we did not stage.
