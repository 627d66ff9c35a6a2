# Overdue holds stayed held after a takeover

**Mended.** A request waits until the timers that were over 900 ms late when it came have fired.

**How it showed.** Of 150,000 holds that came due in an outage, 115,623 were still held a second after the show answered again, and buyers were told "taken".

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** A new owner served at once, and requests ran between the batches of timers.

**The fix.** `WaitingRoom` holds requests outside the mailbox, within the same bounds on memory. It applies at all times, and not only after a takeover. Timers that come
due later do not count, so a request is never starved. Until the index has been read as far as the request's time, the whole shard waits, since the unread timers may be anyone's.
If the window is full, an object that has no timers at all is let through. Messages and relays' probes do not wait.

**The tests.** `ManyTimersTest`. The simulator's `Reckoning` now times an expiry without first waiting for all other holds to end.

**The cost.** An object that is behind with its timers answers late, or with 503 and then 429, where it used to answer from before them.

**Review.** The outside case of 150,000 holds passed. Reading the waiting room with a clock that jumps either way found nothing. The mend had blinded the simulator's check of late expiries, since a read now waits for the timer; see [001](001-approved-hold-expires.md).

**A second review** found two ways to see an overdue timer, and mended both. `TimeOutStormTest` found that a request which was in the mailbox at a resume ran before the parked timers; such requests are now refused
(`ParkedReplayTest.norDoesOneThatIsInTheMailboxAtTheResume`). And a timer that found no thread to spare was moved on by two seconds, so requests passed it. It now stays due, and is tried again after 200 ms
(`OverdueTurnsTest.aTimerThatFindsNoThreadIsStillWaitedForByRequests`). The cost is that its object's requests wait meanwhile. A timer that waited for another jar was passed too, until [a later fix](a-waiting-timer-did-not-look-late.md).
One whose own turn has not been saved yet is still passed, because nobody has been told of that turn.
