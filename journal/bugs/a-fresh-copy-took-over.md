# A fresh copy took over the hot show

**Found by** a developer's sale among 33 hosts. After a power loss, a replica that was 16 s old and still being compacted took over. It granted 19,000 to 24,000 holds a second, and was not back within 24 s.

**Cause.** Of equal logs, a takeover chose the first in the record. That the copy's age made it slow was never proved: it was also another machine.

**Fix.** For a minute after a snapshot, a voter [offers](../the-best-host.md) a fifth less. It still beats a host that loses more than that.

**Cost.** None that we know.

**Test.** `BestHostStoriesTest.aFreshCopyIsNotTheFirstChoice`. The plant `unranked-takeover` shows that the seeds there notice a takeover which ignores offers.
