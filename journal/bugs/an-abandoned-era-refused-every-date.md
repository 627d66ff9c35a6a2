# An era that its node took to the grave had every date refused

**Fixed.** Nothing wrong was given, and the newest moment could be restored.

**Found by** seeds 731502083 and 731504141 of `simulate --backups`.

**How it showed.** Most clocks stepped. One node began an era, wrote a file in it, and died with the others. They came back with right clocks, and `--at` refused every later date for good.

**Cause.** The others went on in the old era, or later began one of the same number. `Calendar` took that file for a side of a partition.

**Fix.** A run's files count for an era only if they vouch for some of it. And the node that reads the backup back hears the time of the newest file, so the cluster is never behind its own place.

**Cost.** A command gets one more file for each run and era.

**Tests.** `FlawedBackupsTest.anEraThatNoNodeVouchedFor…` and `BackupClockStoriesTest.anEraThatOnlyThePlaceKnowsOf…`.
