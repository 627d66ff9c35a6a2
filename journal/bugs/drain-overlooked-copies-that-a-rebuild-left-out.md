# `drain` said "holds nothing" of a node that may have had a shard's only copy

**Mended.** It waits until the shards of such copies have owners, and says why.

**How it showed.** Found by a tester of the operator's commands, by reading. A rebuild that missed some disks may give a shard's seats to the wrong nodes, and the copy that it leaves out is kept (R6).
`drain` told the operator to switch that node off, and the next step in the guide is `declare-lost`.

**The cause.** It counted seats, and not copies.

**The fix.** `GET /cluster` gives each node's `leftOut`: the shards with a provisional record that has no seat for it, of which it reports a copy. If it does not answer, all such shards count. `drain` waits for that number to be 0 as well.

**The tests** are `DrainCommandTest` and `ClusterHealthTest.aCopyThatARebuildLeftOutCountsUntilItsShardHasAnOwner`. It was not staged on real processes.

**The cost.** The answer has one more field, which the commands require, so they must be of the same build as the node that they ask.

**A tester's attack, at fd075b4.** It held, now on real processes. n4 was repaired away while down; then the coordinator and n3 were wiped, and the cluster was rebuilt. `drain n4` waited and said why, with n4 up (6 shards), killed (8) and restarted.
