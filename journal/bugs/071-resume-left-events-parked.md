# `resume` left events parked

**Conclusion.** A retry that the bulkhead turns away is made again 200 ms later, and a retry begins only once the object may run.

**How it showed.** An object was resumed while other objects spun in the same handler, and its timer stayed parked. In a unit test, a message that a worker parked during the `resume` stayed so.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes and in a unit test.

**Cause.** A postponed retry was skipped like one that had failed. And the search for parked events was posted before the restriction was lifted.

**Fix.** A postponed event ends its batch, and the `Replay` goes on from that event. The replay's first turn is posted in a later task of the loop, which also covers `parked --drop`.

**Tests.** `ParkedReplayTest.aRetryThatTheBulkheadTurnsAwayIsMadeLater` and `aMessageThatIsParkedDuringTheResumeIsTriedToo`.

**Cost.** The object's timers [wait](001-parked-events-keep-their-place.md) for as long as the bulkhead keeps the retry out.

**Review.** The case holds, and the first test fails without the fix. Waiting for a postponed event was wrong [when it needed another jar](a-retry-waited-for-another-jar.md).
