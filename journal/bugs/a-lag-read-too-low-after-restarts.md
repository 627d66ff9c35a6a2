# The backup's lag read too low after restarts

**Open.** It is not traced, no fix was tried, and it has no test but its seed.

**Found by** seed 731509067 of `simulate --backups`, one of 10,000 at c623e1b5. It still failed at 340ae0d0.

**How it showed.** At 7.7 s, just after restarts, a node said that the backup was 411 ms behind. A restore would have lost 2,665 ms.
