# Nodes wrote into another folder before they had judged it

**Fixed.** A node writes nothing but a marker into a folder that it has not adopted.

**Found by** an independent test of the backup, on real processes.

**How it showed.** A new volume that had the cluster's folder before it was mounted never got a backup. And a node that had once begun a backup under its mount point went back to that at each unmount, which left a gap.

**Cause.** Any folder that was empty or had a marker passed for the backup's. The old series' next file landed in the empty one, which was then neither. The stale marker had the node drop its backlog.

**Fix.** `FolderBucket` refuses all else until the marker has been settled. `MarkerSearch` adopts another folder only if its backup is the node's own, or a peer's, or has no log yet.

**Cost.** After a remount that changes the device, one upload fails and is repeated. To go back to a volume with an earlier backup of the same cluster, that folder must be moved away, as the error says.

**Tests.** `FolderBucketTest.anotherFolderGetsNothingButAMarker…`, `ReadBackStoriesTest.aStaleBackupUnderTheMountPoint…`, and the scripts for [the volume](../../faults/outside/mended/a-prepared-volume-gets-no-backup.py) and [the false start](../../faults/outside/mended/a-false-start-under-a-mount-makes-a-gap.py).
