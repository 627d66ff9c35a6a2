# A stream that was stopped within its state left its consumer wrong

**Fixed.** The cursor's file says that a state has begun before any of it is printed.

**Found by** an independent test of the connectors, which sent SIGTERM to `changes --cursor` after 1,000 of 20,000 lines.

**How it showed.** After a first start, the next run printed the state again with no `restart` line, so an entry that was removed in between stayed downstream.
After `--afresh`, the next run went on from the old cursor, and the consumer lacked 18,712 of 19,998 rows.

**The cause.** The file was written only at a commit, but lines take effect as they are printed.

**The fix.** `LineSink.restart` saves `begun` and the state's cursor. A run that finds that restarts, and still refuses another cluster's backup.

**The test.** `ChangesIT.aRunThatEndsWithinItsStateIsFollowedByARestart`.

**The cost.** One more synced write for each state. A reader of the last release calls such a file damaged. A consumer that was already wrong needs `--afresh` once, since nothing shows which are.
