# The test kit misreported calls and timers

**Fixed.** A stand-in service speaks the JSON that a real one would, and `advance` never leaps past a timer.

**How it showed.** A component with `@StoredAs` was null in a call and in its answer. A timer that set itself again every hour fired 500 times in 30 days.

**Found by** the search for broken promises at fbaa771, which reproduced it in a unit test.

**Cause.** `Service` used the clients' names for components, where calls use the stored ones. And `advance` made a thousand equal leaps, so a timer fired up to a leap late, and the next was counted from then.

**Fix.** `Agenda` finds the next timer in the simulated stores, once they have all that was written, and the clock leaps no further than that.

**Test.** `FaithfulnessTest`.

**Cost.** `advance` takes time in proportion to the timers that fire. A year of a timer that fires every second is no longer quick, where it used to be wrong.

**Review.** Eight hourly timers fired as often as they should through five days, with an owner crashed or the application upgraded before each day.
