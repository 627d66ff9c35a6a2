# Two slow clocks that start apart from the others count as most

**Open, with no fix.**

**Found by** a review of `RestoreAudit`, which allows two slow clocks their whole error.

**How it shows.** Five nodes are down. Two voters of a shard start first, and both their clocks are 4 s slow. They date their writes 4 s early, so a date in the outage gives writes from after it.

**What was tried.** Every write was marked as in doubt until a majority had borne the time out. The story still failed: nodes that are gone have no say, so these two are a majority.

**Why it stays.** The two see just what they would see with right clocks, after an outage that was 4 s shorter. Waiting for most of all nodes would refuse the dates of right clocks whenever a cluster comes back in parts, and every date while most nodes are lost.

**Test.** `BackupClockStoriesTest.twoSlowClocksOfFive…` is expected to fail.
