# A backup copied another cluster

**Fixed.** `backup` copies only the cluster that answered when it began, and otherwise fails.

**How it showed.** A cluster died during a backup, and a new one took its addresses. The command started over, copied the empty cluster, and said that it held every write.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Each attempt asked afresh who was there, and nothing compared the answers.

**Fix.** Each attempt compares the cluster's id with the first one's. That alone would miss a change between the question and the pin, so once the shards are pinned every node is asked too.
A process that comes later knows nothing of the pin, and cannot be copied from.

**Test.** `BackupCommandTest`, with a change before the pin and one after it.

**Cost.** One more request to each node, after the cluster has been let go on.
