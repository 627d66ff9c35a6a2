# A timer passed an answer that its owner had let go, and could not ask for again

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** A timer now waits until the repeat of such a call has been answered or has failed, however long the repeat waits for a slot or for room.

**How it showed.** Found by reading the fixes to [001](001-approved-hold-expires.md), and reproduced in unit tests only. A charge was approved, but the answer found no room, or its handler threw.
Other calls were hanging in every slot, or there was no room for over ten seconds. The hold expired before the charge had been sent again.

**Cause.** The timer's 800 ms ran from the moment of the loss, as if the repeat had begun then.

**Fix.** `MissedAnswers` holds the calls whose answers were dropped or made their handler throw.
A call that was first sent after the timer's time does not count, so no timer waits for ever.

**Tests.** Four tests of `MissedAnswersTest` failed without the fix. The other two keep the bounds.

**Cost.** The timers of such an object, and so its requests, wait for a slot, for room, and for up to the destination's time-out while the repeat is under way.

**What we did not do.** Once the service has failed the repeat, the usual 800 ms apply. To wait on would shut the object for good at a service that refuses every repeat.

**What we tried and took out.** A call that timed out in a stall counted as unsent too. But the transport [reads its sockets before it reports a time-out](calls-thread-stalls.md), so that gained nothing, and repeated stalls would have kept timers waiting.

**One test had to be staged anew,** with its assertions unchanged. `ManyTimersTest.timersThatAnAnswerSendsBackKeepTheirOrder` left a repeat unanswered for ever, and relied on its timers passing it.

**The fix caused a bug,** which is mended: [large error pages shut a show](error-pages-shut-a-show.md).

**A tester's attack, at 8f615c05.** The case of error pages now expires on time; 2,000 approvals of 60 or 400 kB, some beside error pages as large and some finding no room, were all paid, with the show settled up to 6.6 s late, in one run of each of three mixes.
