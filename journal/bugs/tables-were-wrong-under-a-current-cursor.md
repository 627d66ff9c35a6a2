# The tables were wrong under a cursor that looked current

**Fixed.** Each transaction compares the stored cursor with the one that it goes on from. See [the design](../the-stored-cursor-is-the-truth.md).

**Found by** two independent tests on real servers, one of the connectors and one of what the code assumes about other software.

**How it showed.** After `pg_restore --clean` under a running reader, the tables lacked a row, kept a removed one, and had an old value, for good.
Behind PgBouncer in transaction mode, two readers both wrote. One was paused, woke, and died as it caught up, and a seat stayed `held` that had been sold.

**The cause.** The reader read the cursor once, and overwrote it ever after. It trusted a lock of its session, which a pooler lends to everybody, and which a restore does not take.

**The tests.** `PostgresSinkIT.tablesThatWereRestoredAreGoneOnFromTheirOwnCursor`, `tablesThatWereEmptiedOrDroppedHaveNoCursor` and `aReaderThatWakesAfterItsLeaseHasGoneToAnotherWritesNothing`.

**The cost.** Seven more round trips for each transaction. Tables of the last release may be wrong already, so they are filled again once (`ChangesIT.tablesOfAnEarlierReleaseAreFilledAgainOnce`).

**Not covered.** Rows that somebody changes or truncates without the cursor. Nothing short of reading the tables would show that.
