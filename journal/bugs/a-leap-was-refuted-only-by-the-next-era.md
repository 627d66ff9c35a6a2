# True dates were refused for as long as clocks had once been ahead

**Fixed.**

**Found by** seed 842500947 of `simulate --backups`.

**How it showed.** All clocks were 37 hours ahead at a restart, and were put right. `--at` then refused each new date, and would have done so for 37 hours.

**Cause.** The restart left a stretch with no files. Only the next era's first date could show that this was no outage. Here another era lay in between, so the stretch bore the true dates too.

**Fix.** Any later era refutes it, and so does the reader's own date. That takes no further request unless a date lies in such a stretch.

**Test.** `BackupClockStoriesTest.aLeapIsRefutedByAnEraAfterTheNext`.
