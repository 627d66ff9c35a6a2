# `accept-loss` did not wait for a learner that had the data

**Fixed.** It waits for every member of the record that is not barred.

**How it showed.** The three voters lost their disks while a learner with every write was restarting. The command said that no copy was left, and the shard opened empty.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** `ShardHealth` waited for silent voters only, though `Survivors` would have used the learner.

**Fix.** A silent learner makes the shard "waiting for nodes", which `accept-loss` leaves alone.

**Test.** `ClusterHealthTest.aMajorityIsNotLostWhileALearnerIsSilent`.

**Cost.** A dead learner must be declared lost first, like a dead voter.

**Review.** The case was run again, and held. By reading, the nodes that `Survivors` may use and that are known to hold a copy are all waited for, under a provisional record too.
A second review tried a silent newcomer in a joint change, which is waited for too, and whose log the waiver names (`aSilentNewcomerIsWaitedForInAJointChangeToo`). With the fix taken out, its test fails.
