# Clocks that are set forward in an outage look like a longer outage

**Open, with no fix.**

**Found by** seeds of `simulate --backups`.

**How it shows.** Most clocks are a day behind. All nodes stop before they have followed a correction, and start with right clocks. A date in the day that the clocks left out gives the last moment before the stop, and is not refused. By the clocks that moment is right, but some of its writes were truly made after the date.

**Why it stays.** Disks, files and clocks are byte for byte those of a cluster that had right clocks, and was down for a day. That cluster's dates must be given.

**Test.** `BackupClockStoriesTest.datesThatAllClocksLeftOut…` is expected to fail. `DateAudit` excuses later writes in just this case.
