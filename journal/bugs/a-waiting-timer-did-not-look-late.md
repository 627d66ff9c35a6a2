# Requests passed a timer that had waited for another jar

An auction's closing timer came due under a jar that could not run it. When the new jar returned, three of six auctions took a bid 12 s after their closing time.

**Found by** a tester of the operator's tools, on real processes at 59f0a8b.

**Cause.** Such a timer was moved two seconds ahead at each attempt, so to the next owner it was not yet due.

**Fix.** Its row stays as it is, and its lane rests for two seconds. Up to 65,536 lanes that are held back may leave the shard's window, so that they do not keep other objects' timers out.

**Test.** `RollbackTest.noRequestPassesATimerThatHasWaitedForItsJar` fails without the fix. `manyObjectsWhoseTimersWaitDoNotStopTheirNeighboursTimers` guards the neighbours. In the first case all six late bids are now refused.

**Cost.** While a timer waits for another jar, all its object's requests get 503 or 429, even those that this jar could run. They used to be answered, from a state that the timer should have changed.

**Review.** A tester had 30,000 timers wait. Each fired once when its jar returned, and no read passed one. Two other things broke.

- A later timer of the same object passed the one that waited, so that lots which had been won were settled as unsold. A timer that cannot run now blocks its lane, also for those already in the mailbox, and the lane starts again in order (`RollbackTest.noLaterTimerPassesOneThatWaits`). That case now holds.
- Their 15,000 attempts a second made other objects' timers up to 9 s late, as they did before the fix. The rest now grows by 2 ms for each lane of the shard, up to 50 s (`theMoreObjectsWaitTheLessOftenEachIsTried`).

With the longer rests, that case holds too.

**A tester's attack on the latest fix.** Objects with 200 to 3,000 timers behind one that waited for another jar fired them all in order. But timers that are sent back because an answer's handler threw do not block the lane, and later ones pass them.

That last one [is mended](a-thrown-answer-reordered-timers.md).
