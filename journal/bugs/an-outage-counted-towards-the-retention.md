# An outage that one node runs through counts towards the retention

**Open.** 353c4c5f has it too.

**Found by** an independent test of the fix for a full place, on real processes.

**How it shows.** The retention is a minute. Two nodes of three are down for 100 s. The third removes every moment but the last before the outage.
The manual says that an outage does not remove the past. That holds if all three are down. Only moments that are truly older than the retention go.

**Cause.** The node that is left goes on writing two files a second, though it can vouch for no moment. `Retention` counts all time in which files were written.

**A cure,** not tried, is to count only time in which the frontier moved.

**Test.** [The script](../../faults/outside/open/slow/an-outage-removes-the-backups-past.py).
