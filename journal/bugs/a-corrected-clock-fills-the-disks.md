# A corrected clock fills the disks with sockets' messages

**Fixed.** It loses nothing, but has every object's writes refused.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** An owner's clock was a day ahead for two seconds. One object had a socket open, which read all that it was sent. From then on each message stayed on all three disks.
After 240 MB, disks of 800 MB were short. That happened twice. With a right clock, 600 MB left them level.

**Cause,** by reading. `Sweep` runs by an ordinary timer, which was set under the fast clock. Only a turn that finds no stored delivery sets it again, or a session that falls silent.

**Likely sibling.** A socket's close is a timer with no delay. One that is saved, and not yet handled as the clock goes back, waits as long.

**The fix that its finder proposed.** Make the runtime's own timers due at once when they lie further ahead than their period, as `Backoff` does for retries.

**Test.** `faults/outside/mended/a-corrected-clock-fills-the-disks-with-sockets-messages.py`.

## The fix

A turn that stores a delivery sets the sweep again if that lies over two periods ahead. `SweepTest` had 106 rows without it, and has under 20. The script passes.

Sweeping at once after each so many deliveries would need no look-up, but bounds no bytes. Setting the timer in every turn would put it off for ever.

**Cost.** One look-up of a row that is in memory, for each stored delivery. It was not timed.

**Left.** A room that falls silent keeps its last few seconds of deliveries until the wrong time has come. A socket's close that is saved in the last milliseconds of a fast clock waits as long. Two cases of `SweepTest` are expected to fail.
