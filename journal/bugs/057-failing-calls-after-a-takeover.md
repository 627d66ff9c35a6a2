# After a takeover, failing calls starved new ones

**Mended.** Calls that are inherited, or were set aside, share the retries' turns, so new calls keep every other attempt.

**How it showed.** A charge waited 40 s while 4,000 rejected refunds were tried at the rate for a service that is down.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Every row that was read from the store counted as new.

**The fix.** `Dispatcher` has a third queue for them. While the service seems down it takes the newest first, because the oldest are likely to be what is rejected, and a charge in doubt must get through.

**The tests.** The last two of `TimeOutsTest`. **The cost:** where attempts are scarce, an inherited backlog gets half of them or fewer.

**Review.** The outside case passed. The third queue was shared by all shards, so one shard's backlog kept another's inherited call waiting until its hold expired. Shards now take turns (`SharedServiceTest`).
