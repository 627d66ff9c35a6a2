# Setting a parked timer left its notice behind

**Mended.** `set` reads the timer's old setting from the store, and not only from memory.

**How it showed.** It was suspected from reading. After a takeover or an eviction, an object set a timer that was parked, and `parked` went on listing it.

**Found by** reading the code at fbaa771, as one of [the suspicions](suspicions.md).

**The cause.** `set` looked for the old setting only in memory.

**The test.** `ManyTimersTest.settingAParkedTimerThatHasLeftMemoryRemovesItsNotice`.

**The cost.** One read of the store for each timer with a new name, and so for each hold. It has not been measured.

**Review.** Deleting an object left its parked timers' notices behind in the same way (`ParkingTest.aParkedTimerGoesWithItsObject`). A deletion now removes up to a thousand of them,
which costs it one more scan. Any beyond that stay listed until the next retry, and fire nothing.
