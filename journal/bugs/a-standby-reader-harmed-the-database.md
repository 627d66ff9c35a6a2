# A reader that stood by took every connection, and stopped the vacuum

**Fixed.** A reader waits only between transactions. See [the design](../the-stored-cursor-is-the-truth.md).

**Found by** two independent tests, which ran the manual's second reader against PostgreSQL's defaults.

**How it showed.** The standby left a session behind every ten minutes, so 100 connections would last 16 hours. From its first second, `VACUUM` freed no row of any table, and `CREATE INDEX CONCURRENTLY` did not end.

**The cause.** It waited inside `pg_advisory_lock`. A running statement holds a snapshot, and a server that waits does not notice that its client has timed out and gone.

**The same mistake elsewhere.** Any statement could wait for a table's lock in that way, and a transaction stayed open while the bucket was away. Tables are now locked with `nowait`, and changes wait in a file until all are known.

**The tests.** `PostgresSinkIT.aStandbyWaitsBetweenTransactionsAndAReaderThatStopsLeavesNoLease` and `aTableInUseIsWaitedForWithNoLockAskedFor`.

**The cost.** A standby runs one short transaction a second.
