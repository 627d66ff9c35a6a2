# Files of the backup were lost, and `status` was well

**Fixed.** One node [reads the backup back](../reading-the-backup-back.md), and what is missing is healed.

**How it showed.** Independent tests of the backup and as a user. A place was unmounted for three seconds, or copied elsewhere, or emptied slowly. No later moment could be restored, while `status` said "1.2 s behind". The pruner could then remove the last good base.
A longer unmount also spoiled the moments before it.

**Cause.** Nodes believed every put that had succeeded, and a bare mount point is a folder. Back at the first marker, a node numbered its files from 0 again in the same folder, and readers ignored the higher numbers.

**Fix.**

- The reading node names the shards whose chain is broken, and their owners make bases. The pruner runs only right after a whole moment has been seen.
- `FolderBucket` remembers which folder had the marker, and refuses another that has none. So `rm -r` and `mkdir` of the place itself now need the cluster's folder made too, where deleting its contents does not.
- A node makes no marker while a peer reaches one. It keeps its backlog, so a mount that comes late leaves no gap.
- Each series of files has a folder of its own. Readers go by a file's time before its number, which mends the backups that exist.
- Every 30 s the newest whole moment is written to the file `reached`. A restore refuses to take an older one as the newest. The loss of every file of the last 30 s still looks like an earlier end of the cluster, and nothing in the place could tell those apart.

**Tests.** `ReadBackStoriesTest`, `FolderBucketTest.aBareMountPoint…`, `FlawedBackupsTest.filesCount…`, and the seeds in which the place loses files, which catch the plant `uncounted-files`. With the nodes of 2d95dd09, 8 of 400 seeds never get a whole backup again.
