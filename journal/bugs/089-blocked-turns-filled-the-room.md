# Blocked turns filled the node's room

**Fixed, but for a stream of new ones, which still shuts its own route.** Blocked requests and messages that are past their deadline keep at most a quarter of the room, and one handler's running turns at most 7/16.

**How it showed.** 458 objects blocked with their requests' bodies. Forty seconds after their clients had left, the node still refused every other object.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** A body was charged until its turn ended, and nothing ended a turn but an operator.

**The fix.** Once a second, `OverdueTurns` looks at the turns that have run for longer than the deadline. It refuses what has waited as long behind them. It keeps the oldest that fit in a quarter of the room, and suspends the others' objects for ten seconds.
That gives their turns up, and [stops their threads](088-spinning-turns-shut-a-route.md). A message is parked, and then tried again from the store, where it may take as long as it likes. Keeping the oldest means that slow, correct work always gets on.

**A stream of new ones** filled the room all the same, each within its deadline. So one handler's running turns may now hold only 7/16 of it, which is just under the half at which everybody's large requests are refused (`HeldBodies`).
Large and modest bodies are counted apart. A turn that is given up or fenced leaves the count at once, since its thread may never end.

Three real nodes with 256 MB heaps were sent 4 MB of blocking requests a second for 25 s, once in each case. This is how many requests of 20 kB to another route were refused:

| blocking bodies | before | after |
|---|---|---|
| 200 kB | 172 of 217 | 0 of 212 |
| 10 kB | 174 of 209, and 11 empty ones | 2 of 199, and no empty one |

We did not trace those two. A likely cause is that a turn which is given up leaves the count a moment before its refusal leaves the gate.

**What is left.** The route that blocks is refused to innocent objects too, and that cannot be closed. Two requests for one route look alike until they have run, and each needs room to run.
To admit every innocent one, the node would have to give up running turns as fast as new ones come, and a faster stream would then have it give up correct turns at any age.
The share also leaves out what waits behind a blocked turn, and what a node has forwarded. So a stream at a few objects or one shard, or at several routes, can still have others' large requests refused.

**The tests.** `OverdueTurnsTest`. `manySlowTurnsThatHoldLittleAreLeftToFinish` and `turnsThatFillTheRoomAndEndInTimeAreLeftToFinish` are the correct uses.

For the stream, `aStreamOfRequestsThatBlockLeavesRoomForOtherRoutes` fails without the share, and `turnsThatNeverEndDoNotKeepTheirRoutesShareFromTheNextOwner` fails if fenced turns stay counted.

A review found that the share had weakened `blockedTurnsDoNotKeepTheRoomBeyondTheirDeadline`, whose small innocent request now got in even if no turn was given up.
It sends 250 kB instead, and gets 429 if overdue turns are left their room.

**The cost.** An object whose turn is given up answers 503 for ten seconds. A correct but slow route is refused once its running bodies reach 7/16 of the room (56 MB at most), where large ones had a half and modest ones all of it.
The turn of a large request takes a few more locks and hashes its body, which we did not measure.

**Review.** For what is left, `UncontainedTest.aStreamOfRequestsThatBlockLeavesRoomForOthers` is expected to fail.

**A tester's attack, at d6ab838.** The first case of B89 held, all 144 requests of 30 kB to another route got 200 beside 432 blocking ones of 200 kB, and 360 messages of 200 kB to slow receivers were handled once and in order across two kills, so one run found nothing.

**A tester's attack, at ea777e01.** With overdue turns left their room in a scratch copy, the changed test failed at the innocent request's 429, which the old one had let through before it failed at a later assertion, so it was judged stricter; the tests that the other reviewed commits changed were read, and none was weaker.

**An attempt at the stream.** A scratch build gave up turns that fill the room after one second, not ten. The bystander of `aStreamOfRequestsThatBlockLeavesRoomForOthers` was then served.
But three of the seven correct turns in `turnsThatFillTheRoomAndEndInTimeAreLeftToFinish` were given up, so we did not keep it.
