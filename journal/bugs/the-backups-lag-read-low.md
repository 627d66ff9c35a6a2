# The backup's lag read under a second while a minute would have been lost

**Fixed.** The lag is the age of the newest moment that has been [read back](../reading-the-backup-back.md).

**How it showed.** Independent tests, with a shut shard, with restarts while the place was away, and with one node that lacked its mount. On separate machines it did not count a gap.

**Cause.** Each node reported the age of its own last put, for its own shards, since its own start.

**Fix.** All nodes report one verdict, which ages by itself. Peers pass it on, each ledger's entry has it, and a node logs it once it is 15 s old. A node that has heard none reports the time since its start.

**Tests.** `ReadBackStoriesTest`, and `LagAudit` in the seeds.

**Cost.** The lag reads up to a second high. A store whose listings do not work now shows as behind, which it is.
