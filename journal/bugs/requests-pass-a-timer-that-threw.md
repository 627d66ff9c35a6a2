# Requests passed an overdue timer whose handler had thrown

**Fixed.**

**How it showed.** A timer's handler threw for a few seconds. Reads found its offer open 3.1 s after it should have closed, though the timer was not parked. `Timers` says that no request passes a timer that is over 900 ms late.

**Found by** an independent test of the core, at 965d927b.

**Cause.** `Firing.failed` replaced the timer's time by that of its retry, so `TimerLane` saw nothing late.

**Fix.** The timer still moves, so that it holds up no other. `Retries` keeps the time for which it was set, and requests go by that. Timers that fail together share one note, so any number of them take about 130.
The notes are in memory. The wake row has only the time of the last retry, in a figure that format 6 already has for every lane. A new owner takes all retries until then for overdue.

| also tried or weighed | why not |
|---|---|
| Leave the timer where it is, and rest its lane | Built. It holds up every later timer. |
| Keep one earliest time for the lane | If failures overlap it is never cleared, so timers that each fail once would shut their object for good. |
| A table of the failing timers | Exact after a takeover too, but it needs a new format, and would not work until an upgrade is finished. |

**Cost.** While a handler keeps throwing, its object answers no request from 0.9 s after the timer's time until the timer is parked, 12 s later. After a takeover, requests can also wait for a retry that is under 900 ms late.

**Tests.** `TimersTest.noRequestPassesAnOverdueTimerWhoseHandlerThrew` and `requestsGoOnOnceATimerThatThrowsIsParked` fail without the fix.
`aTimerWhoseHandlerThrowsIsTriedAgainAndHoldsUpNoOther` relied on the bug: it read the object while a timer was 5 s late. It now watches the handlers run, and wants the sound timer on time.
