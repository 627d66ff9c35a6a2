# A slow object held up its shard's timers

**Mended** for any number of slow objects, since [timers belong to their object](../durable-queues.md). The first fix was as follows. Only 768 of one object's due timers are in memory. The rest wait on disk, and the window moves on past them.

**How it showed.** Beside 40,000 timers of 10 ms each, a neighbour's timer had not fired after 30 s.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Only rows that made no progress at all left the window, so a slow lane filled it.

**The fix.** A `Lane` keeps the range of its other rows in an `Overflow`, and reads them back as it runs low. If many lanes fill the window together, those that are slow, stuck or waiting
give up all their rows. The index's floor stays below every overflow.

**The tests.** `ManyTimersTest.aLongLaneLeavesTheWindowToItsNeighboursAndLosesNothing`, and the one after it for the floor.

**The cost.** The timers of a long lane are read from the store twice.

**What is open.** Many slow objects in one shard can still fill its window, since only 256 make way at once. `SlowLanesTest.soDoThousands` is expected to fail. It has one worker, and 60,000 timers of a millisecond each that come due together.
A neighbour's timer fired after 3 s if they belonged to 50 objects, after 12 s with 200, and not within 19 s with 2,000. No fix has been tried. What a slow lane has in its mailbox is charged to no window, so that number needs a bound.

**Rejected.** Setting the tail aside, as stuck rows are, brings it back only after three seconds, and all at once. The lane would stand idle, and then fill the window again.

**Review.** The outside case passed. The overflow was read for rows that a takeover or a clock set back could lose, and none was found. No new test was tried against it.
