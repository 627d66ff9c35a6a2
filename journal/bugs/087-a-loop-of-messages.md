# A loop of messages among several objects blocked their neighbours

**Conclusion.** Such a loop is slowed once it has filled its shard's backlog, and its neighbours' messages and writes go on, also after a takeover. It is not stopped.

**How it showed.** Two objects answered each message with 50. A neighbour's message had not arrived after 45 s, and after a takeover its writes got 429.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The neighbour's message waited behind the loop's. Only requests were refused for a full backlog, so the loop grew without bound. And a new owner did not know whose the backlog was.

**Fix.** The loop's pairs [overflow to disk](060-a-slow-receiver.md). An object that sends several messages for one while its backlog is full rests a millisecond for each, and takes no message meanwhile.
A new owner charges inherited messages to their senders as it reads them.

**Tests.** `NeighboursTest.aLoopOfMessagesAmongSeveralObjectsIsSlowedAndItsNeighboursAreServed` and `aNewOwnerChargesTheBacklogThatItInheritsToItsSender`.

**Cost.** An honest fan-out waits too, but only while the backlog of a million is full.

**Not chosen.** Suspending the objects would also hit an honest fan-out. Refusing all their messages would deadlock two objects that each wait for the other to drain.

**Review.** The case holds on real processes, and the first test fails without the rest. A loop that keeps spreading to new objects is not slowed, since no sender in it is ever heavy, and it has every sender in its shard refused.
`NeighboursTest.aLoopOfMessagesThatSpreadsToNewObjectsLeavesItsNeighboursAlone` is expected to fail. Each of its objects acts once, just as in an honest broadcast through a tree, so resting them would do nothing.
Slowing the whole shard's messages would hit the neighbours too. A fix needs messages to carry the chain that they belong to, which changes the wire and the stored rows, and was not attempted.

**Why there is no small fix.** Up to any moment, such a loop does just what a broadcast through a large enough tree does, and its messages may not be dropped. One can only choose whom to refuse.
Refusing only heavy senders would admit the neighbours, but also each request that starts another honest broadcast, since it sends one message. Nothing would then bound a correct application's backlog, and the neighbours' messages would still wait behind the loop's.
So a fix needs the chain in each message, and a queue on disk for each chain. That is possible, and has not been built.

**A timer that floods others** was not slowed at all, since only the turns of messages rested. Now any turn's second and later messages count, and timers wait out the rest too (`NeighboursTest.aTimerThatFloodsOthersIsSlowed`).
The cost is that such an object's timers are late while its backlog is full.

**The backlog of a slowed loop** still grew by a thousand a second for each object. The rest now doubles with each two million messages that the object has open, so by arithmetic it has under 30 million after a year (`NeighboursTest.itsBacklogAllButLevelsOff`).
An honest object with that many rests longer too, until its backlog is no longer full. Doubling with each half million held a flooding timer back for longer than its test allows.

**An attempt at the loop that spreads.** In place of a chain, a scratch build rested a whole shard's deliveries to any handler that multiplies, ever more steeply from half of the bound on.
The endless loop then made only 270 messages, and the neighbour's write got 200. But a correct broadcast of 2,000 had only 60 handled in a simulated minute, where without the brake all were. We did not keep it.
