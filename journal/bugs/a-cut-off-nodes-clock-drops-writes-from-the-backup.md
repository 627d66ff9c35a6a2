# A cut-off node's clock drops writes from the backup's moments

**Open.** The manual admits late dates only for a node that starts with a fast clock.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** A running node was cut off from its peers for 15 s, and its clock was a day ahead meanwhile. 45 s after all was right again, 40 objects were written.
`export --at` a moment five seconds later lacked all 40 writes, and exited with 0, as did `status`. That happened twice. The same step without the cut did no harm.
The newest moment had every write, and was dated tomorrow.

**Cause,** by reading. `LogClock` believes a step after ten seconds, by when the peers should have corrected it. A cut-off node hears no peer. Its time never goes back, and spreads once the node returns.

**A fix to try.** Believe a lead only once a majority's clocks have confirmed it.

**Test.** `faults/outside/open/slow/a-cut-off-nodes-clock-drops-writes-from-the-backup.py`.
