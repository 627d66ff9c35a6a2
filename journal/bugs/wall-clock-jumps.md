# A wall clock that jumps

**It moves timers, as the contract allows, and a call under way now gets a moment to be answered.** The architecture said without qualification that no clock can cause a wrong answer, and now says what a wrong clock does.

**The suspicion.** A clock that jumps forward expires holds at once, and one that comes back leaves them late.

**What is true.** Both happen. A timer outlives its owner, so its time can only be a wall clock's, and an owner cannot tell a clock that has gone wrong from one that has been put right.
The contract promises expiry "by its owner's clock". No write is lost or reordered, and the buyer of an expired hold is refunded. The life of an idempotency key goes by the monotonic clock.

**What was mended.** A jump also expired holds whose charge was a few milliseconds from its answer. `CallOutbox` now treats a forward jump of over 300 ms as it does a stall, so timers wait 800 ms for the calls that are under way.

**The tests.** `TimeOutsTest.aClockThatJumpsForwardLeavesACallTimeToBeAnswered`. `TimersTest` sets a clock back.
