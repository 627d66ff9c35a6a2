# Busy timers starved their object's requests

**Mended.** Once timers and answers have kept arrivals waiting for 250 ms, the two share the time. At first they took turns, which [was a bug](timers-take-turns-with-slow-reads.md).

**How it showed.** Fifty periodic timers kept an object busy, and the request that would have cancelled them never ran.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** In `Mailbox` a timer always went first.

**The fix** is in `Mailbox.takeInOrder`. A request still never passes a timer that was late when it came ([002](002-overdue-holds.md)), but those are finitely many.

**The test.** `MailboxTest.timersThatNeverLetUpTakeTurnsWithArrivalsAfterAMoment`. **The cost:** a long run of timers beside a crowd gets half of the turns.

**Review.** The outside case passed, and the code was read. An object that is always over ten seconds behind with its timers runs a request only after its caller has had 503, which is the cost of [002](002-overdue-holds.md). No new test was tried against it.

**A second review** put a request behind 1,000 answers of 10 ms each. It ran within the first hundred.
