# Shards, and one log for a node

**Problem.** Each object has its own order of writes and its own gate. But there are 2 million objects, and a lost
host's share of them must get new owners quickly.

**Options.** These were weighed before any code was written. Only the last was built.

- *An epoch, a log and replicas for each object.* Losing a host moves some 20,000 objects, each by a compare-and-set
  of its own, and the coordinator holds millions of records. Nor can each have a database: an empty RocksDB took 6
  descriptors, and about 75 MB of disk after its first write.
- *Objects grouped by hash range into shards,* which share an epoch, a set of replicas and a stream. Losing a host
  moves tens of shards, and the coordinator holds thousands of records. ZooKeeper changed 16 of them at once in 1.33 ms,
  against 1.15 for one ([the measurements](choosing-a-coordinator.md)).

All the shards of a node then share [one write-ahead log](write-ahead-log.md) and one sync, and all that two nodes
have in common share [one link](links.md). So batches fill with the load of the node, and not of one shard.

**The price.** The number of shards is fixed when a cluster is made, at about 16 for each node that it may grow to.
An object cannot move without the rest of its shard. And what is shared can be used up by a neighbour, which is why
there is [a gate for each object](turns-and-gates.md), and where [several bugs](bugs-found-by-review.md) came from.

**Wrong guesses.** We expected a fleet to batch as a hot show does, but a sync there carried one to four writes
([the-fleet.md](the-fleet.md)). And we expected an idle shard to cost nothing, but a node's 48 were each visited 100
times a second ([idle-and-nearly-idle.md](idle-and-nearly-idle.md)).
