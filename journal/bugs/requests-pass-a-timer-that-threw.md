# Requests pass an overdue timer whose handler has thrown

**Open.**

**How it showed.** A timer's handler threw for a few seconds. Reads found its offer open 3.1 s after it should have closed, though the timer was not parked. `Timers` says that no request passes a timer that is over 900 ms late.

**Found by** an independent test of the core, at 965d927b.

**Cause.** `Firing.failed` replaces the timer's time by that of its retry, so `TimerLane.holdsBack` sees nothing late.

**What we tried.** We kept the timer's time, and let its lane rest until the retry. That holds back requests, but every later timer too, and `TimersTest.aTimerWhoseHandlerThrowsIsTriedAgainAndHoldsUpNoOther` failed. It was undone.

**Left to try.** Keep the retry's time, and store beside it the earliest first time of any failing timer, which alone holds back requests. That changes the wake row. It also shuts an object for the 13 s until such a timer is parked, and the test above reads the object meanwhile.

**Test.** [Its script](../../faults/outside/open/slow/requests-pass-a-timer-that-threw.py) is expected to fail.
