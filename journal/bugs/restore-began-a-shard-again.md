# One failed chunk sent a shard's restore back to its start

**Fixed.**

**How it showed.** Over a link that loses every second request, no shard of two chunks could be restored.

**Found by** reading, in a test of [the command's patience](restore-gave-up-on-a-slow-shard.md).

**The cause.** The command could not tell a failed request from a failed owner.

**The fix.** Owners say how many chunks they have. The command goes on from there, but never from beyond what it has sent itself, since another run may have cut a backup of format 1 differently.

**Room.** A review also found that a restore took no notice of short disks, and that a conversion which waited for room was reported as "No node owns them".
Chunks are now refused as clients' writes are, and the command gives that reason. It can be run again once there is room.

**The cost.** The chunks that are skipped are read from the backup again.

**The tests** are the command's `RestoreTest.aShardGoesOnFromItsFailedChunkThoughNoTwoInARowArrive` and the two after it. No test covers the node's refusal.
