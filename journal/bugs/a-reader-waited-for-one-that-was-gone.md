# A reader waited for one that was gone

**Fixed.** A lease of 20 s has taken the place of the session's lock. See [the design](../the-stored-cursor-is-the-truth.md).

**Found by** independent tests that dropped the first reader's packets, and that staged public reports about PgBouncer.

**How it showed.** Three minutes after the first reader's machine was lost, the standby still waited, with 116 minutes left on the server's keep-alive.
Behind a pooler, a reader that was started again waited for the lock that it had left in the pool, or ended with `prepared statement "S_1" already exists`.

**The cause.** The lock and the driver's named statements last as long as the server's session.

**Mended with it,** from a reading of the same code: a session that the server ends for its silence (25P03, 25P04) and a database that is being made again (3D000) no longer end `--follow`.
A role's `statement_timeout` no longer makes a large restart repeat for ever. Of several hosts the reader takes the primary.

**The tests.** `PostgresSinkIT.theServerEndsATransactionWhoseReaderFallsSilentWithinAStatement`, `nothingOutlastsATransaction`, `aCommitIsTriedAgainAfterItsSessionWasEnded`, `aRolesTimeOutDoesNotEndALongStatement` and `ofSeveralHostsThePrimaryIsTaken`.

**The cost.** After a `kill -9` the standby takes over in 20 s, where it did so at once. A statement that the server has begun runs to its end before those 20 s count.
