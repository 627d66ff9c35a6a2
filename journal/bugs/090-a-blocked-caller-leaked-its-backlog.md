# A blocked caller leaked its whole backlog every few seconds

**Fixed.** A dispatcher purges the calls that are no longer wanted each time that a quarter of its queues is new.

**How it showed.** An object with 80,000 calls to a slow service blocked in a handler, and its owner's heap of 768 MB filled up.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Its calls were set aside and read back again and again, each time as new rows. The old ones left the dispatcher only at the head of a queue, where another object's call was waiting.

**The tests.** `DispatchersTest.theCallsOfABlockedCallerDoNotPileUpBehindAnothersEachTimeTheyAreReadBack` found 5,085 rows for 200 calls without the fix. `aLongQueueOfCallsThatAreAllWantedKeepsItsOrder` is the correct use.

**The cost.** Each call that is queued pays for about four looks at others.
