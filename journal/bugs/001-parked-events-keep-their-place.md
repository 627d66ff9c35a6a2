# Parked events keep their place

**Conclusion.** While an object's parked events are being retried, none of its timers fires. So after a `resume` no expiry passes an approval that was parked.

**How it showed.** A show was suspended while its charges were approved, and resumed a second before the holds' time. Of 2,000 holds, 90 expired and were refunded.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** A retry took one event for each wait at the gate, and timers that came due meanwhile ran at once.

**Fix.** A `Replay` goes through the parked events in batches of 256: answers, then messages, then timers. Until it ends, the object's timers wait, also those that were
already in the mailbox. A new owner knows of an unfinished replay before it fires anything. A second `resume` starts the replay again from the first event. It used to start a second one
beside the first, whose timers could pass answers that a suspension in between had left behind.
If timers are among the parked events, requests wait for the replay too, or a resumed show would answer that an overdue hold is still held.

**Tests.** `ParkedReplayTest.noRequestSeesTheObjectBeforeItsParkedTimersHaveFired`, `aTimerThatComesDueMeanwhileWaitsForTheParkedAnswers` and `aTimerThatIsInTheMailboxAtTheResumeWaitsToo`.

**Cost.** An object's timers are late by as long as its replay takes, also after `parked --retry`. For 2,000 answers that was under a second. A long queue of slow messages makes it long.
Requests wait as well, or are refused, while any timer of the object is overdue.

**Not chosen.** Putting the replay at the head of the mailbox would have shut requests out even when no timer is due.

**Review.** After a rollback, a parked message that needed another jar [stopped the replay for good](a-retry-waited-for-another-jar.md), and with it all timers and requests. That is mended.
No timer passes a parked answer that needs another jar, through two takeovers.

**Review.** The outside case passed. Reading the replay beside a takeover and a second suspension found nothing. No new test was tried against it.
