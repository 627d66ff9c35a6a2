# Owners that waited to send snapshots filled the loop

**Found by** an independent test of recovery at 2d95dd09, on real nodes.

**How it showed.** After `accept-loss`, 16,384 shards opened at 12 a second. One new disk left thousands of 24,576 shards short for over two minutes, and stalled reads at the unhurt nodes.

**Cause.** Every owner began its seeding at once, and was ticked until that had ended.

**Fix.** [Snapshots queue, and their owners rest](../healing-many-shards.md). Shards with requests go first.

**Cost.** A queued member is probed twice. A shut shard that has no request may wait for the first of 512 large copies to end.

**Tests.** `ManySnapshotsStoriesTest`.
