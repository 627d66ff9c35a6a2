# A restore took the dead cluster around the live one's backup

**Fixed.** An independent test that staged other people's public reports found it.

**How it showed.** A cluster was restored from `PLACE/OLD`, and its nodes got that same path as `--backup`. They uploaded into `PLACE/OLD/NEW`. A restore from their own `--backup` gave the old cluster: 5 notes of 25.

**Cause.** A command that found a marker in the given folder looked no further.
The same mistake had a second form, found by reading: of two clusters in a place, one that had lost its marker did not count, so the other was taken in silence.

**Fix.** `ClusterFolder` counts every cluster that a place could stand for: its own, those within it, and any folder that is named like a cluster and has anything in it. With several it lists them, and chooses none.
The outer one is called `FOLDER/this-cluster` there.

**What we tried first.** Having nodes refuse such a place would keep a cluster that already runs so from upgrading, and would not help with the backups that exist.
Calling the outer cluster `FOLDER/ID` needed a read of the parent of every cluster's folder, which a narrow S3 policy may forbid.

**Tests.** `ClusterFolderTest`. The first case passes.

**Cost.** One more listing when a command opens a cluster's own folder. A command that named such an outer folder must now say which cluster it means.
