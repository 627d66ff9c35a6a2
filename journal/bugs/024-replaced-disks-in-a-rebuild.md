# A rebuild took replaced disks for current ones

**Fixed, with one limit.** After a rebuild, a shard that lacks any voter's disk stays shut until an operator accepts the loss. A rebuild is refused if a roster shows most of a shard's disks to be replaced ones (R7).

**How it showed.** Two followers got new disks and more writes were saved. The coordinator was lost with the owner's disk, and the two old disks were put back. The shard reopened with five writes of ten, and `status` exited with 0.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The owner and a new disk can give that disk its seat between them, so the other disks need not know. Two old disks of three then look like a sound majority. A bystander's roster did know, and the rebuild overwrote it.

**Fix.** Under a provisional record T3 allows no lost voter, and `status` has a condition of its own for that. `Conflicts` compares each roster with the reports. It heeds only rosters of the record's own generation,
since later ones name the folders that stood in for missing volumes. Disks have no order, so a stale roster can raise a false alarm, which `--found` overrules.

**The limit.** If every voter reports an old disk and no roster knows better, the shard reopens with the older data, and no fix is possible. All that the rebuild can see is exactly what it would see
had the coordinator been lost, and the power cut, when those disks were copied, and then it must reopen the shard. To demand `accept-loss` after every rebuild would bring back no write, and would only teach operators to give it.
`LostWitnessStoriesTest.aRebuildFromOldDisksAloneDoesNotServeOldData` shows it, and is expected to fail.

**Tests.** `RebuildStoriesTest.aReplacedDiskThatIsPutBackDoesNotPassForCurrent`, which replaces a story that asserted the loss; `RebuildTest`, `TakeoverTest`, `ClusterHealthTest` and `RebuildIT`.
The storm may now lose the coordinator while a change of seats is unsaved, which `Losses` had forbidden. Its operator then accepts the loss, and no check forgives anything for it.

**Cost.** Availability. A rebuild with even one dead disk or barred voter now needs `accept-loss` for that disk's shards, and they are listed as having had a loss for good, though they have usually lost nothing.
That command takes all shut shards at once, so those shards also wait while the operator looks for the volumes of others.

**What we did not do.** Making a new disk's seat wait for a majority of the old ones would leave a shard shut whenever its owner is the only old disk left, and would not cover an accepted loss.

**Review.** The case was run again, and held. The story that replaced the one which asserted the loss demands that the shard stays shut, and then that the hold is there. The runbook's rebuild was followed
with real processes and writes under way, once with every node and once without one, and lost nothing. So a newly seated disk, followed at once by the loss of the coordinator, costs an `accept-loss` and no write.
A second review took both halves of the fix out, and saw the tests of each fail.
