# A restart during an unmount drops the backlog

**Fixed.** The live data was whole, but the backup lost the outage's moments for good.

**Found by** an independent test of the backup, at 1fc48b9e.

**How it showed.** The share was unmounted for all three nodes. They reported that, and kept their backlog. After 15 s one was restarted, and began a new backup in its bare mount point.
Once the mount was back, a moment from before that restart was refused: "shard 0 had no base yet, or its files are gone". The change stream began again with the whole state.
Where the nodes had one mount point, the others followed into the bare folder, and `status` said 1.1 s behind while the share had nothing of the last half minute.
Without the restart no moment was left out. Nor was one when only the restarted node lacked the mount, and the others ran.
A second way, seen once: all nodes were killed, and one whose mount was missing started 6 s before the others. It began a backup of its own too, though the others reached the real one, and its shards got a gap.

**Cause,** by reading. A node that has failed for five seconds tells its peers that it reaches no backup, so `Uploader.readMarker` lets the restarted one begin. `FolderBucket.knownKey` does not outlast a process.
`ShardUpload.begin` then meets another id, and gives the backlog up. `FolderBucket.requireGiven` accepts any folder that has a marker, which lets the others follow.

**Fix.** The node notes the folder's device and inode in its data folder (`KnownFolder`). Peers' word would not have helped when all machines boot without the mount. A restart used to be the way to begin afresh in a replaced folder. Now that is to make the cluster's folder in it.

**A node with a new disk** has no such note, and still began its own if no peer had reached the backup for five seconds. So did every node after a rebuild, whose folder has another name.
Now such a node begins a backup only if it owns a shard, and neither its shards nor its peers know of an earlier one (`MarkerSearch`). It leaves an emptied place to the nodes that have seen it. A note counts for any cluster's folder at that path.
That costs a `mkdir` when a backup moves from S3 to a folder. A cluster's first backup at a path has nothing to go by, and takes the folder that it is given.

**Tests.** `FolderBucketTest.norIsItAfterARestart…`, and `faults/outside/mended/a-restart-during-an-unmount-drops-the-backlog.py`, also with `--shared` and `--new-disk`. `ReadBackStoriesTest.norDoesOneWithANewDisk…`, and the seeds of `simulate --backups`, which now unmount the place.
