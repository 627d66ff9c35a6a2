# A call that an operator had ended expired under its attempt

**Fixed. Found by** an independent test of the operator's orders, on real nodes.

**How it showed.** An operator ended a charge whose attempt was under way. Its timer fell due, the handler got `Expired`, and the approval that came in the attempt's time was dropped.

**Cause.** The call rested for that time, but a blocked timer has its calls sent ahead, and so does `calls --retry`. An expiry waited only for the attempts of former owners.

**Fix.** The expiry of an ended call in doubt waits for an attempt's time, whatever brought it on (`CallLane.waitsOutOtherAttempts`).

**Cost.** An ended call that was in doubt for another reason also expires only an attempt's time-out and a second after the order.

**Tests.** `DeadlinesTest.aTimerThatFallsDueDoesNotExpireItUnderItsAttempt`, and [a script](../../faults/outside/mended/an-ended-call-expires-under-its-attempt.py) for real nodes.
