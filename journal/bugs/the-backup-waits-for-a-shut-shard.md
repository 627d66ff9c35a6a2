# The whole backup waits for a shut shard

**Open.** While one shard has no owner or no majority, no newer moment of the cluster can be restored, and change streams stand still. The lag and its alert [now say so](the-backups-lag-read-low.md).

**Why.** The shut shard may have sent messages from entries that nobody can upload until it opens. A later moment of the other shards would have their effects without their cause.
The other shards' entries are uploaded all the same, so nothing is missing once it opens.

**No fix keeps the promise.** A moment has every write that was saved before it. The shard's last writes may be only on the two disks that are away, and its third replica cannot know whether there are any. So no later moment can be shown to be whole, until the shard opens or its loss is accepted.
`export` and `inspect` of an object in another shard do not wait.

**What could be done.** A restore could take the shut shard as it last was, if the operator accepts that as a loss. That is a new kind of moment, and we did not try it.

**Test.** `ReadBackStoriesTest.theOtherShardsWritesCanBeRestoredWhileOneIsShut`, which is expected to fail.
