# After an outage, holds that were still open waited behind those that had expired

**Fixed, as far as the service has room.** It was known of [the full sale](../room-to-catch-up.md), which now has no open holds after a long outage, since [it stops granting](../admission-by-answers.md#while-a-service-answers-nothing). A trial in the unit tests' rig found it in smaller sales.

**Cause.** Only the reading of one object's backlog put the open holds' calls first. On the calls' thread they shared their turns with every repeat and every other object's expired ones, and with the slow start of a crowd's backlogs.

**Fix.** A repeat or a call from disk that can still beat its time-out has a queue of its own, which takes seven in eight of the backlog's turns and has no slow start (`KindQueues.live`). It leaves that queue once an answer would come too late.
The attempts that an object is assured for saving holds now go to those calls alone, and last until they are sent. They used to end once the last had been read, which left thousands in memory.

Holds last 10 s, and the outage 25 s. The table has those that were open at its end, and expired.

| the service carries, and is asked for, a second | shows | open | it refused: before, after | it hung: before, after |
|---|---|---|---|---|
| 35,000 and 500 | 300 | 4,900 | 4,730, 254 | 4,495, 478 |
| 35,000 and 500 | 1 | 4,900 | 973, 587 | 522, 550 |
| 280 and 100 | 1 | 980 | 980, 346 | 899, 505 |
| 800 and 500 | 1 | 4,900 | 4,813, 1,984 | 4,364, 4,043 |

**What is left.** Holds with a second or two to go are lost while the service's return is noticed, and so is one whose own attempt hangs. New calls keep half of the turns, so a service with little to spare saves few.
To refuse new buyers for them would only exchange one paid seat for another, and was not built.

**Cost.** After an outage, a crowd of objects sends its open holds' calls at once. Beyond 512 attempts they give way to new calls, but only on their own node.

**Test.** `CallDebtTest.theHoldsThatOutlastAnOutageAreChargedBeforeThoseThatItHasCost`.
