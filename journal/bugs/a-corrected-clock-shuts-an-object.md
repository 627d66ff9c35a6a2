# A corrected clock shuts an object whose timer has thrown

**Open.** `Timers` says that requests wait for such a timer until it is parked, and that its tries take 13 s.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** A timer threw while its owner's clock was an hour ahead for three seconds. The object then answered no read in the 105 s that it was watched. That happened twice. With a right clock it answered at once.

**Cause,** by reading. `Retries.after` stores the retry by the fast clock, and remembers the time that was first promised. So `TimerLane` holds requests back (A3) for a timer that is not due for an hour.
The retries of calls and messages notice a clock that was set back (E7). Those of timers do not.

**Likely twin.** After a reload or a takeover, the promised time is reckoned from that retry, and lies ahead too. Requests then pass a timer that is overdue.

**A fix to try.** Apply E7 to the timers' lane, and have `Waker` bring that alarm forward.

**Test.** `faults/outside/open/slow/a-corrected-clock-shuts-an-object.py`.
