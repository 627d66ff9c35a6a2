# Each object was charged for the garbage of the check for renames

**Fixed.** That check is now left out of the estimate of an instance's size.

**How it showed.** `MistakesIT.thousandsOfBlockedHandlersStopNoOtherObject` got 429 for good after 2,029 objects. Each was charged 12 kB, and together they had used up the room for busy objects.

**Found by** that test, which also guards the fix.

**The cause.** An instance is charged for what its constructor allocates. The check for renamed cells had come to run at every load, within the span that is metered, although it keeps nothing.

**The cost.** None is known.
