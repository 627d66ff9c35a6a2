# The first dates after a correction of the clocks gave old moments

**Fixed.**

**Found by** an independent test of the backup, on real processes.

**How it showed.** Most clocks were a minute ahead, and were put right. For the dates of the next 15 s, `export --at` gave 127 of 687 confirmed writes, and exited with 0.

**Cause.** Nodes doubt a step for 15 s, so the new era begins that much after it. Those dates had been shown twice, and only the old era bore them. If the place was away, the era seemed to begin later still, with its first file.

**Fix.** `Calendar` refuses the 30 s of dates before an era, and the last 30 s of the era before, unless the step was undone. While the backup is ahead of the reader's own clock, it refuses that clock's last 30 s too, since the era may be still to come. A node that could not upload as an era began first writes an empty file that is named for that time.

Seeds showed a sibling. Shards began by the few clocks that were heard, and the time leapt ahead before the first file. The dates in between gave empty shards, and are now refused as any that were leapt over.

**Cost.** Up to 15 s of right dates for each step. A listing for each run when a date is under 30 s old.

**Limit.** If the place is away as the clocks are put right, and every node restarts before it is back, no file says when the era began.

**Tests.** `BackupClockStoriesTest.theFirstDatesAfterACorrection…`, `FlawedBackupsTest.aRecentDate…` and `soAreThoseBetween…`, and [the script](../../faults/outside/mended/a-date-after-a-corrected-clock-gives-an-old-moment.py).
