# A late repeat passed for a revived message

**Found by** an independent test of the core, at a52e3ee6. It came with [the parking of revived messages](a-revived-message-passed-for-a-repeat.md).

**How it showed.** A show's owner was paused while it sent tickets, and woke after 50 changes of owner. Four accounts parked its repeats as revived, and 85 tickets waited behind them. After `parked --retry`, four tickets were there twice.

**Cause.** Beyond 32 gaps a receiver merged the oldest, and so took the accepted numbers between them for never accepted. We had thought that only an accepted loss could bring so old a number.

**Fix.** `Gaps` merges nothing, and keeps each in a row of its own. Only format 7 has them.

**Cost.** A receiver keeps one small row for each ownership in which a sender wrote to it, with no bound but the number of those takeovers.

**Test.** `MessagesAfterLossTest.aRepeatIsKnownHoweverManyOwnersHaveFollowed`.
