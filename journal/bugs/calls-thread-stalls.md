# A timer could pass an answer that a stalled thread had not read

**Mended.** A timer now waits until the threads for calls have reported all that had come by its time. Before, timers waited only after a stall of the loop ([001](001-approved-hold-expires.md)).

**How it came up.** An outside check on a machine with a load above 200 saw twelve approved holds expire while their show answered all the time. Their approvals took 1.8 s to take effect.

**Those twelve were probably not the node's doing.** For 1.1 s of that time no call from any of the three nodes reached the provider, although each had a backlog and had just logged that the provider answered again.
All that the three shared, besides the machine, was the check's own HTTP/2 server before the provider. That server did not note its stalls in that run, so this is not proof.

**The fix.** At each tick the loop sends a `Probe` to each thread that has calls under way. It goes the way that an answer would: past the thread's sockets, through its tasks, and back to the loop.
Once it is back, everything that had come when it left has been reported. `UnreadAnswers` holds a timer until a probe that left after the timer's time has returned. There is no threshold for a stall, so
none is too short to count. When a probe takes over 200 ms, the outbox looks up which objects have a call under way, and frees the others.

**The tests.** `SlowTransportTest.aTimerWaitsForAnAnswerThatAStalledTransportHasNotRead` was expected to fail, since its transport could not report a stall. It now does, and the test has four stalls, from 100 ms to 30 s.
`HttpCallsTest.theLoopIsToldForHowLongAnAnswerMayHaveGoneUnread` stalls the real thread.

**The cost.** While a node has calls under way, its timers fire one tick later, and each busy thread for calls is woken once more in a tick. While such a thread stands still, an object with a call under way to that
destination fires no timer, however long that lasts, and its requests wait once one is overdue. The node's other objects have their timers up to 200 ms late.

**What it does not see.** An answer that is held up before this machine, as in a proxy, looks like a slow service. So does the rest of a response that is too large to be read at one look.

**Review.** Found by a tester of the fixes: a stall that spanned an attempt's time-out still expired 20 approved holds of 20. The thread woke and reported the time-outs before it had read the answers, and nothing had put those calls in doubt.
An attempt that fails while its thread is 200 ms behind is now in doubt, so the timer waits for a repeat. `SlowTransportTest.alsoIfItWakesToReportATimeOutInsteadOfTheAnswer` failed first, and the outside case now pays all its holds.
The cost is that on a node so overloaded, an object with a failing call may have its timers 800 ms late.

That relies on the provider's repeat, so a pool also looks at its sockets once more, 5 ms later, before it gives up what was overdue. `HttpCallsTest.anAnswerThatCameInTimeIsReadThoughTheThreadStoodStillPastTheTimeOut` fails without that, and the outside case holds with it alone.

**A tester's attack on the latest fix.** The tester reran the outside case at 78c4f595, with the thread standing still for up to 11 s and across the attempts' time-out, and all 20 holds were paid in each of its three variants. No new attack on the last look was staged.

**A tester's attack, at fd075b4.** The thread for calls stood still across the time-out of 400 calls. No timer fired over HTTP/1.1 with small or 4 kB answers, or over h2c with small ones, even with repeats unanswered. Over h2c with 4 kB answers, all of them in the node's socket, 200 to 324 timers fired. Pausing the whole node for 4 s, with repeats unanswered, let the next owner fire the timers before the answers were passed on, which is the known limit.
