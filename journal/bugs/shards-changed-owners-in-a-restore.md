# Shards changed owners during a restore, and were sent twice

**Fixed,** unless an owner fails or stops. Found by a developer who timed [a large restore](../continuous-backup.md) on a loaded machine, where an eighth of the data was sent twice.

**The cause.** A new owner must be sent a shard from its start. A shard that is being loaded has no requests in hand, so a starved node took it for quiet and shed it. The balancer moved it like any other.
That run was not traced. The stories show both causes.

**The fix.** From its first chunk to its last, a shard's owner heeds no proposal of the balancer's, and does not shed it.

**The cost.** A shard whose restore was broken off stays where it is until that is resumed. Repairs, drains and takeovers go on.

**The test.** `RestoringStoriesTest`, whose shards do move if they are not being loaded. We did not repeat the large restore.
