# A very long time-out stopped every owner

**Mended.** `Destination` refuses a time-out of over a year, so the jar is refused at its start.

**The cause.** `Duration.toNanos` overflowed on the loop, at the first call to that destination.

**The test.** `CallsTest.aTimeOutTooLongToKeepIsRefusedWhereItIsDeclared`. It cost nothing.

**Review.** The outside case passed. The transport's other uses of the time-out and of the concurrency were read, and none overflows at the largest value allowed.

**A second review** ran a call and a takeover with the largest time-out, concurrency and backlog, beside timers of the largest and smallest durations. Nothing stopped the owner.
