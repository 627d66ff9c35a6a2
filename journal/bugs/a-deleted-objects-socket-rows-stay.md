# A deleted object's last deliveries could stay on disk

**Fixed** from format 7 on. It was found by reading, and was a cost of [keeping them through a deletion](deletion-erases-a-sockets-last-messages.md).

**How it showed.** An object with sockets deleted itself, and its shard changed hands within 25 s. The rows of its sessions stayed, and if it was within 14 s, so did what it had sent in its last seconds. No client or handler could read them.

**Cause.** A new owner finds sessions by their object's wake row, which the sweep's timer keeps. A deleted object must have no timer, or it would be listed. So only the owner's memory knew of its ended sessions.

**Fix.** The deletion leaves a row under `Layout.ATTENTION`, by which a new owner finds the object. The sweep deletes it with the last ended session.

**Cost.** A new owner whose application has sockets scans that kind once, on a worker.

**Test.** `SocketStoriesTest.aNewOwnerSweepsAwayTheSessionsOfADeletedObject`.
