# A copy that made its own disk short started over for ever

**Fixed,** if the copy fits. Found by an independent test of the core, on real nodes. [The fix for short disks](timers-filled-a-short-disk.md) had caused it.

**How it showed.** A follower of a shard of 300 MB died, and the only spare had 800 MB free. Seven snapshots began in two minutes, and the shard stayed at two copies. Release 0.1.0 healed in 19 s.

**The cause.** Near the snapshot's end the spare became short, so the move was called off. That deleted the copy, so the spare had room and was chosen again.

**The fix.** A short node begins no copy, but finishes those that it has begun. One is called off only if it exhausts the disk, or if it would leave most voters short where most now have room (`Repair.lacksRoom`).

**Not chosen.** Calling it off if another node has room. Two small spares would take turns for ever.

**The cost.** A move can leave its new node short of disk, which raises that node's alert.

**What is left.** A copy that is called off is still tried again and again, since an owner knows neither its shard's size nor a spare's room. `status` does not name the disk, though that node's log does.
We did not try to pass those sizes round. `AilingDiskStoriesTest.aCopyThatDidNotFitIsNotBegunAgain` is expected to fail.

**The tests** are `AilingDiskStoriesTest.aCopyThatMakesItsDiskShortIsFinished`, which fails without the fix, and the two after it. The tester's case healed in 19 s, with one snapshot.
