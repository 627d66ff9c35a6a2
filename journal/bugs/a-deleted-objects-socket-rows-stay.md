# A deleted object's last deliveries can stay on disk

**Open.** It was found by reading, and is a cost of [keeping them through a deletion](deletion-erases-a-sockets-last-messages.md).

**How it shows.** An object with sockets deletes itself, and its shard changes hands within 25 s. The rows of its sessions stay, and if it was within 14 s, so does what it had sent in its last seconds. No client or handler can read them. They go when the object next has a socket.

**Cause.** A new owner finds sessions by their object's wake row, which the sweep's timer keeps. A deleted object must have no timer, or it would be listed. So only the owner's memory knows of its ended sessions.

**What would fix it.** A row by which a new owner finds such objects, which needs a new format.

**Test.** `SocketStoriesTest.aNewOwnerSweepsAwayTheSessionsOfADeletedObject` is expected to fail.
