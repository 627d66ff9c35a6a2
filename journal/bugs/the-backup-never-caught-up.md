# The backup of a busy shard never caught up

**Fixed,** from format 12.

**How it showed.** Independent tests of the backup and of the limits. One object wrote 5 MB a second, and each put took 300 ms. Ninety seconds after an outage of 20 s, the backup was 88 s behind.

**Cause.** The archive gave one block of 1 MiB for each file, so a shard that was behind uploaded an eighth of what it could.

**Fix.** The [backlog](../the-backups-backlog.md) is read from the store until the file is full. In the same case the lag is 1.5 s again 15 s after the outage. A failed put of the log also no longer throws away the base under way, unless the place stays away for 15 s.

**Test.** `BackupBacklogStoriesTest.aBackupThatIsBehindFillsItsFiles`.

**Seed 104461921** was its relative. Replicas there retained 197 bytes, so nearly every write made a gap, and each gap ended the base under way. The backlog now has a bound of its own.
