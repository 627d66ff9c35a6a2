# Spinning turns shut a route for good

**Fixed.** A turn that is given up is now stopped, so it leaves the bulkhead. If too many cannot be stopped, the node halts.

**How it showed.** One input made a handler loop in 90 objects. After all had been suspended, innocent objects still got 429 on that route, and the node was ready.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Their threads spun on, and `Bulkhead` counted them for ever.

**The fix.** `Watchdog` interrupts such a turn, and has it throw at its next [checkpoint](091-greedy-fold.md). It does the same ten seconds after an owner is fenced, when nobody can suspend the turn any more.
Not sooner: a hoarding turn may get its owner deposed first, and would never be blamed if it were then stopped. With no operator, [overdue requests](089-blocked-turns-filled-the-room.md) are given up until the route is open.

The node halts once turns that were given up ten seconds ago include 16 that spin, or hold an eighth of the heap or 1,250 threads. Fenced turns do not count, because their events run again at the next owner, and each move of a shard would stop a node.

**What is left.** Timers and answers that spin have no deadline, and cannot be told from long work. They keep their threads until an operator suspends them, and [others pass them](#lent-places).

**The tests.** `WatchdogTest`, and `OverdueTurnsTest.requestsThatSpinAreGivenUpUntilTheirRouteIsOpen`. `aTurnThatCountsIsNeverStoppedHoweverLongItTakes` is the correct use.

**The cost.** Regular expressions in handlers now read their text through a wrapper, as in authenticators.

**Review.** The checkpoints spared a class's initializer, but the interrupt did not. One that was waiting failed, and its class was then unusable for every object of the node.
Such a turn is no longer interrupted (`WatchdogTest.aTurnThatIsStoppedWhileItInitializesAClassLeavesThatClassUsable`). A wait under a lock still is, since nothing else could end it.
The tests of a fenced turn and of the halt fail without `stopIfOver`.

**An attempt that failed.** We had `OverdueTurns` give up timers and answers too, once they shut their handler. Unlike a request, a timer comes back, on this owner and on the next.
With 40 timers that spin [where they cannot be stopped](stopped-half-way.md), two of three real nodes halted within 77 s. That turns one shut handler into owners that die in turn, so it was taken out.
We weighed two other ways, and built neither. Counting the stop as a failure would park correct timers that are only long. Pausing old spinners to admit new ones would let each wave of them take the cores from all other handlers.

**Narrowed since.** A timer or an answer whose handler is shut may pass the spinning turns, one at a time (`Bulkhead.pass`). If it spins too, the next passes two seconds later, by when it has been demoted. So no wave takes the cores.
`timersThatSpinDoNotKeepTheirHandlerFromOtherObjects` now passes. Each spinner keeps a thread, so this ends at 128 of them.

## Lent places

Beyond those 128, a place is lent. A turn that is still in it after ten seconds is given up, and its object gets no second loan for that handler, so further spinners do not keep the node reloading.
A place comes back only when its thread ends, and a node lends eight. So spinners that cannot be stopped never reach the 16 at which it halts, which is where the first attempt failed.

- **Tests.** `UncontainedTest.norDoOverAHundredOfThem` and `aFurtherSpinnerIsGivenUpOnceAndThenWaitsWhileQuickTimersGoOn`, and `BulkheadTest` for the eight.
- **Real nodes.** One owner had 160 timers that slept and 56 that spun, all of one handler. Of 13 quick ones, the first waited 8 s and the rest under half a second. Eight objects were each suspended once, and no node died. We did not run that without the loans.
  When 160 began to spin at once, three nodes on three cores starved each other and shards moved, so those runs show only that no node died.
- **A mistake.** At first the reload before a stop made the stopped turn pass for a finished one, so on real nodes objects borrowed again and again. The test now reloads as a node does.
- **Cost.** A correct timer of over ten seconds that borrows is given up once, and its object gets 503 for ten seconds. It then waits, as all did before.
- **Limit.** If eight borrowers spin where they cannot be stopped, the handler is shut as before.
  `BulkheadTest.andTheirHandlerStillServesOtherObjects` is expected to fail.
