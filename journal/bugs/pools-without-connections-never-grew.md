# An owner that was once short of connections stayed short

**Found by** six full sales, with each node's calls under way, open files and refusals read every few seconds.

**How it showed.** After a paused owner or majority, the show kept 3,700 calls under way, of the 5,400 that it needs, though the provider had room. After ten cores were taken it kept 1,900.
A sale with no fault did the same when it moved to its next date.

**Causes.**

1. A node has four pools, each with a quarter of the concurrency. Under a limit, calls go to the pool with the most free connections, and each pool sought three times its own calls. So one that had none stayed at three.
2. A kind left an eighth of the connections idle. Beside 10,000 watchers, that was most of what the sale has to spare.
3. The search for more rested for each connection that was idle at the denial, even those that had only just opened for waiting calls.
4. A former owner kept thousands of idle connections for two seconds.

**Fix.** Each pool seeks its share of all the destination's calls. A kind that is being answered borrows the reserve, but for 64 slots. The rest goes by what is idle now. A pool that is mostly idle shrinks to 256 after 200 ms.
They were [measured together](../coming-back-from-a-fault.md#what-kept-it-down), and not apart.

**Cost.** A kind that suddenly hangs can leave the others 64 slots until its attempts time out. Bursts of over 256 calls for each pool dial again.

**Tests.** `CapacityTest.aLimitRisesBeyondWhatThePoolsThatMetItMayOpen`, `aSearchForMoreRestsOnlyWhileItsConnectionsLieIdle` and `aLargePoolThatFallsIdleShrinksEvenBetweenBursts`; `FewConnectionsTest.aKindThatIsBeingAnsweredBorrowsAllButAFewOfManyConnections`.
