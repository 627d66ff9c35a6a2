# Clocks that were wrong for three seconds erase the backup's past

**Open.** The live data and the newest moment are whole.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** Two of three clocks were 40 days ahead for three seconds. Within two rounds of pruning, with every clock right, a moment of a minute before had "passed out of the backup's retention".
That happened three times. In a backup of 70 s no file was gone yet. In one of 320 s, 54 of the log's 70 files were, all within the retention.
One wrong clock did no harm. The retention was eight minutes, so that nodes pruned every minute. With seven days they prune every hour, which was not run.

**Cause,** by reading. `ForwardClock` leaves steps back out, so the cluster's time stays ahead until most nodes have restarted. That was [meant for keys](one-slow-clock-ran-a-repeat-twice.md).
`LogClock` follows that time too. `Uploader` gives the pruner the lesser of the log's time and `LogClock.wallMillis`, which is no wall clock, but the cluster's time again.
All later writes are also dated 40 days late, as [after a cut-off node's step](a-cut-off-nodes-clock-drops-writes-from-the-backup.md).

**A fix to try.** Never prune by a time that is later than the node's own wall clock. Let the horizon move no faster than a monotonic clock, so that no step can remove a week at once.

**Test.** `faults/outside/open/slow/a-corrected-clock-erases-the-backups-past.py`.
