# Hanging calls kept the eighth that was promised to other kinds

**Found by** an independent test of the core. At a concurrency of 4,096, one kind started 4,500 calls, of which 49 in 50 hung.

**How it showed.** Another kind got 64 slots in place of 512, and 308 of its 500 calls expired unsent.

**Cause.** A kind that is being answered [may borrow the reserve](pools-without-connections-never-grew.md). One answer in a second was enough for that, and what hung came back only at its time-out.

**Fix.** No kind has more than seven eighths of the concurrency (`Slots.mayBorrow`). Only the reserve of a lower limit on connections is lent, which is what the sale had needed. There, a kind that begins to hang can still leave others 64 slots.

**Cost.** A lone kind again leaves an eighth of the concurrency idle, as in 0.1.0.

**Test.** `FewConnectionsTest.aKindThatIsBeingAnsweredStillLeavesAnEighthOfTheConcurrency` failed without the fix.
