# A corrected clock shuts an object whose timer has thrown

**Fixed.** `Timers` says that requests wait for such a timer until it is parked, and that its tries take 13 s.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** A timer threw while its owner's clock was an hour ahead for three seconds. The object then answered no read in the 105 s that it was watched. That happened twice. With a right clock it answered at once.

**Cause,** by reading. `Retries.after` stores the retry by the fast clock, and remembers the time that was first promised. So `TimerLane` holds requests back (A3) for a timer that is not due for an hour.
The retries of calls and messages notice a clock that was set back (E7). Those of timers do not.

**Likely twin.** After a reload or a takeover, the promised time is reckoned from that retry, and lies ahead too. Requests then pass a timer that is overdue.

**The fix that its finder proposed.** Apply E7 to the timers' lane, and have `Waker` bring that alarm forward.

**Test.** `faults/outside/mended/a-corrected-clock-shuts-an-object.py`.

## The fix

E7 now holds for timers. If the last retry lies further ahead than any back-off, `Retries` goes through the waiting timers, 256 in a turn, and gives each retry back the time for which its timer was set. A retry stores that time from format 12. Requests wait meanwhile, which ends the twin too.
`Waker` no longer leaves timers out when a clock goes back.

`CorrectedClockTest` fails without it, the twin included. The script passes.

**What failed.** Our first fix made every such retry due at once, and stored nothing new. Seed 27 of the workshop showed a timer that had thrown only because the clock was ahead, and then fired 45 s early by a right one.

We first had `Waker` only scan the wake rows again, so as to wake no other object. A scan passes over objects that are in memory, so an idle one was never tried again.

**Cost.** A format. A retry that was stored before it still waits for the wrong time, and requests pass it. When a clock goes back by over a second, each object that has an alarm for a timer is woken once.
