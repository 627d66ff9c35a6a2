# A very long time-out stopped every owner

**Mended.** `Destination` refuses a time-out of over a year, so the jar is refused at its start.

**How it showed.** A destination was declared with a time-out of `Long.MAX_VALUE` milliseconds, to mean none. The first call to it stopped its owner, and so each owner after that.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** `Duration.toNanos` overflowed on the loop, at the first call to that destination.

**The test.** `CallsTest.aTimeOutTooLongToKeepIsRefusedWhereItIsDeclared`. It cost nothing.

**Review.** The outside case passed. The transport's other uses of the time-out and of the concurrency were read, and none overflows at the largest value allowed.

**A second review** ran a call and a takeover with the largest time-out, concurrency and backlog, beside timers of the largest and smallest durations. Nothing stopped the owner.
