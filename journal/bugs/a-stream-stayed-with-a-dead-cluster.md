# A stream that was given one cluster's folder followed that cluster for ever

**Fixed, but for a restore into another place.** It stops, and names the cluster that has begun since.

**Found by** a review of the promises. The manual admitted it. After a second restore into one place every stream has to be given a folder, so it was no rare set-up.

**How it showed.** After a restore or a rebuilt coordinator the nodes upload into a new folder. The stream said nothing, and its tables went stale.

**The cause.** While its backup stood still, it looked for a successor only within the place that it had been given.

**The fix.** `Successors` also looks beside the folder. A cluster counts if its first file is later than this one's last moment. So another cluster that merely shares the place does not stop a stream whose own is down.
A run without `--follow` looks too, if its cursor has not moved.

**The test.** `ChangesIT.aStreamOfOneClustersFolderStopsForALaterClusterAndNotForAnEarlierOne`.

**The cost.** A few listings every 12 s while a backup stands still.

**Two more ways,** found by reading. A rebuilt cluster's folder has a longer name than the pattern allowed, so it was never taken for a successor. And a cluster that was restored while the first still ran began too early to count.
Now one also counts if it was made from this one, as its name or the first row of its bases says, and has outlived it by a minute. The id of a backup of one moment now begins with its cluster's. `SuccessorsTest` has both.

**Open: another place.** The files of a cluster that was given up are those of one that is down, so no reader of them can tell. `restore` could leave word in the old place, but a trial restore would leave the same, commands may not write there, and a backup of one moment does not know that place.
Stopping at every standstill would end each stream at each outage. So the stream only says that it stands still. `SuccessorsTest.oneThatWasRestoredIntoAnotherPlaceDoes` is expected to fail. A reader that may not list the place is as blind, and says so.
