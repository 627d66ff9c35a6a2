# The stored cursor is the only truth

**The problem.** The change stream's reader took a lock of its PostgreSQL session, read the cursor once, and from then on trusted its memory. Independent tests showed five ways in which that fails:
[a restore and a pooler](bugs/tables-were-wrong-under-a-current-cursor.md) left rows wrong, [the standby](bugs/a-standby-reader-harmed-the-database.md) harmed the database, and [a lost machine or a pool](bugs/a-reader-waited-for-one-that-was-gone.md) kept the lock.

**The rule.** A transaction goes on only if the stored cursor is the one that its changes follow. Nothing else is needed for the tables to be right.

| part | why |
|---|---|
| Changes wait in a file until the commit. | No transaction is open while the bucket is slow or away, so the server may end any that is silent for 20 s. And a commit can be tried again, so a database's restart no longer costs a reading of the whole backup. |
| The lease is only advice. Whoever commits first has it. | It needs no thread to renew it. A reader that spends minutes on its start may lose the lease, and a second then starts too. One wins, and the other stands by. |
| Statements use the simple protocol. | They leave no name in a pooler's session. And each is one message: between the messages of the extended protocol a server is not idle, so no time-out before PostgreSQL 17 ends a transaction whose reader was paused there. With the extended protocol, our test of that hangs on PostgreSQL 18 too. |
| Tables are locked first, with `nowait`. | A reader that held one table and waited for another could make a restore the victim of a deadlock. |
| Each transaction tries the advisory lock that the last release held. | So a new reader stands by for an old one. An old one that starts later calls the new cursor damaged, and stops. |
| The lease has a table of its own. | A first reader has a lease before it has a cursor, and new columns would need a lock that any dump blocks. |

## Not chosen

These were weighed, and not built.

- **Polling the session's lock, with keep-alives on the server's side.** It mends the standby and the lost machine, but not a pooler, a restore or a paused reader.
- **A lease that excludes, with a thread that renews it.** That thread would keep the lease, and an open transaction, for a reader whose mount hangs.
- **Ending the other reader's session.** Behind a pooler it may be somebody else's by then.

## The whole sale

One run of `bench/backups.py stream --calm` at 45306006, on 32 cores with PostgreSQL 18.6 beside the cluster, had 12 core-seconds of steal.
None of 3,307,325 rows of shows or 913,657 of accounts differed from `export`, and neither stream restarted. The show's tables took 12,294 holds a second, and were up to 59.4 s behind. The accounts' were at most 2 s behind.

Buyers had a p99 of 1,163 ms. The same commit had 83.5 ms with no backup, at a steal of 18. The backup, both readers and the database shared the machine, so this run does not say which of them cost that.
