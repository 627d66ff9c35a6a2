# Blocked turns filled the node's room

**Fixed, but for a stream of new ones.** Blocked requests and messages that are past their deadline keep at most a quarter of the room.

**How it showed.** 458 objects blocked with their requests' bodies. Forty seconds after their clients had left, the node still refused every other object.

**The cause.** A body was charged until its turn ended, and nothing ended a turn but an operator.

**The fix.** Once a second, `OverdueTurns` looks at the turns that have run for longer than the deadline. It refuses what has waited as long behind them. It keeps the oldest that fit in a quarter of the room, and suspends the others' objects for ten seconds.
That gives their turns up, and [stops their threads](088-spinning-turns-shut-a-route.md). A message is parked, and then tried again from the store, where it may take as long as it likes. Keeping the oldest means that slow, correct work always gets on.

**What is left.** Within its deadline a blocked turn cannot be told from a slow one, so requests that keep coming and keep blocking can still fill the room for as long as they come.

**The tests.** `OverdueTurnsTest`. `manySlowTurnsThatHoldLittleAreLeftToFinish` and `turnsThatFillTheRoomAndEndInTimeAreLeftToFinish` are the correct uses.

**The cost.** An object whose turn is given up answers 503 for ten seconds.

**Review.** For what is left, `UncontainedTest.aStreamOfRequestsThatBlockLeavesRoomForOthers` is expected to fail.
