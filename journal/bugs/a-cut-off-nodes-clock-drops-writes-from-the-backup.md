# A cut-off node's clock drops writes from the backup's moments

**Fixed.** The manual had admitted late dates only for a node that starts with a fast clock.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** A running node was cut off from its peers for 15 s, and its clock was a day ahead meanwhile. 45 s after all was right again, 40 objects were written.
`export --at` a moment five seconds later lacked all 40 writes, and exited with 0, as did `status`. That happened twice. The same step without the cut did no harm.
The newest moment had every write, and was dated tomorrow.

**Cause.** `LogClock` believes a step after ten seconds, by when the peers should have corrected it. A cut-off node hears no peer. Its time never goes back, and spreads once the node returns.

**Fix.** [The backup's time](../the-backups-time.md) leaves its steady course only as far as a majority's clocks demand. A node that hears no majority follows no clock.

**Cost.** Some 20 bytes more to each peer with each cut, and link version 16.

**Tests.** `BackupClockStoriesTest.norDoesOneWhoseClockIsWrongWhileItIsCutOff`, and `faults/outside/mended/a-cut-off-nodes-clock-drops-writes-from-the-backup.py`.
