# A stream that was given one cluster's folder followed that cluster for ever

**Fixed.** It stops, and names the cluster that has begun since.

**Found by** a review of the promises. The manual admitted it. After a second restore into one place every stream has to be given a folder, so it was no rare set-up.

**How it showed.** After a restore or a rebuilt coordinator the nodes upload into a new folder. The stream said nothing, and its tables went stale.

**The cause.** While its backup stood still, it looked for a successor only within the place that it had been given.

**The fix.** `Successors` also looks beside the folder. A cluster counts if its first file is later than this one's last moment. So another cluster that merely shares the place does not stop a stream whose own is down.
A run without `--follow` looks too, if its cursor has not moved.

**The test.** `ChangesIT.aStreamOfOneClustersFolderStopsForALaterClusterAndNotForAnEarlierOne`.

**The cost.** A few listings every 12 s while a backup stands still.

**Not covered.** A reader that may not list the place only says so. A cluster that was restored into another place, or while the first still ran, is not seen: nothing in a backup names the cluster that it came from.
