# Clocks that were wrong for three seconds erase the backup's past

**Fixed.** The live data and the newest moment were whole. Files that were removed are gone for good.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** Two of three clocks were 40 days ahead for three seconds. Within two rounds of pruning, with every clock right, a moment of a minute before had "passed out of the backup's retention".
That happened three times. In a backup of 70 s no file was gone yet. In one of 320 s, 54 of the log's 70 files were, all within the retention.
One wrong clock did no harm. The retention was eight minutes, so that nodes pruned every minute. With seven days they prune every hour, which was not run.

**Cause.** `ForwardClock` leaves steps back out, so the cluster's time stays ahead until most nodes have restarted. That was [meant for keys](one-slow-clock-ran-a-repeat-twice.md).
`LogClock` follows that time too. `Uploader` gives the pruner the lesser of the log's time and `LogClock.wallMillis`, which is no wall clock, but the cluster's time again.
All later writes are also dated 40 days late, as [after a cut-off node's step](a-cut-off-nodes-clock-drops-writes-from-the-backup.md).

**Fix.** [The backup's time](../the-backups-time.md) no longer uses the keys' clock, and ignores a step that lasts under 15 s. That alone would leave the bug for a longer step, or for a start with wrong clocks.
So the pruner now counts only time in which files were written (`Retention`). Pruning by the node's own wall clock would fail whenever that is one of the wrong ones.
A horizon that moves no faster than a monotonic clock would still eat a young backup's past, a second each second.

**Cost.** About 340 more listings an hour, by one node. After an outage, old files stay longer by its length.

**Tests.** `BackupClockStoriesTest`, `DATES_ARE_TRUE` in `simulate --backups`, and `faults/outside/mended/a-corrected-clock-erases-the-backups-past.py`.
