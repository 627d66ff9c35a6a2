# A restart during an unmount drops the backlog

**Open.** The live data is whole. The backup loses the outage's moments for good.

**Found by** an independent test of the backup, at 1fc48b9e.

**How it showed.** The share was unmounted for all three nodes. They reported that, and kept their backlog. After 15 s one was restarted, and began a new backup in its bare mount point.
Once the mount was back, a moment from before that restart was refused: "shard 0 had no base yet, or its files are gone". The change stream began again with the whole state.
Where the nodes had one mount point, the others followed into the bare folder, and `status` said 1.1 s behind while the share had nothing of the last half minute.
Without the restart no moment was left out. Nor was one when only the restarted node lacked the mount.

**Cause,** by reading. A node that has failed for five seconds tells its peers that it reaches no backup, so `Uploader.readMarker` lets the restarted one begin. `FolderBucket.knownKey` does not outlast a process.
`ShardUpload.begin` then meets another id, and gives the backlog up. `FolderBucket.requireGiven` accepts any folder that has a marker, which lets the others follow.

**A fix to try.** Let a peer's word tell a place that fails from one that was found emptied, and begin only on the latter. Or keep the folder's identity across restarts.

**Test.** `faults/outside/open/slow/a-restart-during-an-unmount-drops-the-backlog.py`, also with `--shared`.
