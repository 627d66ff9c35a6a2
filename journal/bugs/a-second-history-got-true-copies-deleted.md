# After a coordinator's rollback, a second history could still get the true copies deleted

**Fixed.** The limit below was [mended later](a-lone-witness-lost-its-copy.md), which also did away with the note on the disk and with format 4 of the report.

**How it showed.** A shard moved to other nodes, and then the coordinator and the earlier voters were put back to old copies. Their second history overtook the true one in epoch and version.
The new voters deleted their copies if they had held them for under five seconds. If they did stop the cluster, the rebuild that they asked for chose the second history, and they deleted them then.

**Found by** a review of the limits that [020](020-a-rolled-back-coordinator.md) records, and then shown in the simulator.

**The cause.** A node's proof is a receipt from after the coordinator's copy was made, and it fetched one only every five seconds. A rebuild never learnt what a node had found.

**The fix.**

- A node fetches a receipt before it starts a copy. So no coordinator from before that copy can pass its check.
- A node that finds a rollback, with a newer-looking record that would take a copy from it, notes that on its disk until its next run, and reports it to a rebuild.
- A rebuild refuses a record that leaves out such a voter, or most of the voters of a record that they still remember. R2 rules the latter out within one history (`Conflicts`).

**Tried first.** Noting every rollback. A voter that had rightly been replaced while it was away then stopped the rebuild, in two of `RebuildStoriesTest`.

**Not chosen.** A record could name its history, but no name of a bounded size shows descent over any number of changes. Refusing every rebuild that leaves out a voter would stop those in which a node that was rightly replaced takes part.

**The limit.** A lone witness that never starts under the old coordinator, and goes straight into a rebuild, looks like such a replaced node. A rollback that loses only a bar or a drain is not noticed.

**The cost.** A new copy waits for one write to the coordinator and one small synced file, which copies that start together share. The note needs format 7, and a rebuild's report has format 4.
Old disks of most of a shard's former voters now stop a rebuild until they are moved away.

**The tests.** In `LostWitnessStoriesTest`, `norIfItsWitnessesHeldThemForLessThanTheTimeBetweenNotes` and the two after it failed without the fix. `JoiningTest` and `DataFolderTest` cover the real receipt and note.

**On real nodes,** once, a second history reached epoch 8 where the true one had 1. The two true voters stopped the cluster, and a rebuild with the old disks was refused. One without them, and `accept-loss`, found all ten writes.
