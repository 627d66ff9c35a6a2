# Large messages to blocked handlers filled the forwarder

**Conclusion.** Errands of over 8 kB leave the last quarter of a node's room for forwarding to small ones, and small ones are not refused for their shard's large ones.

**How it showed.** In a unit test, three messages of 800 kB waited for blocked receivers, and a small request to another object of that shard got 429.

**Found by** [the work on batches](../the-work-on-batches.md).

**Cause.** A shard's errands shared one bound, whatever their size.

**Fix.** `Forwarder` counts the two apart. A pair of objects also has at most 1 MiB in flight.

**Test.** `NeighboursTest.largeMessagesToBlockedObjectsLeaveRoomForSmallRequests`.

**Cost.** One shard's large errands get three eighths of the room, where they had half.

**Review.** The test fails without the fix.
