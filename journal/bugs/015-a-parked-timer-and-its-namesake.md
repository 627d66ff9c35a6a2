# A parked timer was lost to a namesake

**Conclusion.** A notice's key holds its event's name in WTF-8, like every other key.

**How it showed.** Two timers whose names differed only in half a surrogate pair were parked, and one never fired.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**Cause.** UTF-8 turned both halves into `?`, so the second notice replaced the first.

**Fix.** Besides the encoding, a retry now uses the key that it found, and does not make it again from the name. So a notice that an earlier build wrote can still be retried.

**Test.** `ParkingTest.timersWhoseNamesDifferInHalfASurrogatePairAreParkedApart`.

**Cost.** None. Keys of well-formed names are unchanged.

**Review.** Six timers whose names differed in a last space, a line feed or half a pair stayed six. But an operator could not tell them apart, and [a drop deleted the wrong one](a-drop-deleted-a-timers-namesake.md).
Their listed names are now escaped, which also keeps their keys apart.

**Without the fix.** The escaped names now keep the two timers apart by themselves. The test passed with UTF-8 keys alone put back, and failed once the escaping was taken out too.
