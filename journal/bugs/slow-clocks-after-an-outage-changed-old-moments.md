# A slow clock after an outage changed moments that the backup had

**Fixed.** The manual admitted that a new owner could withdraw moments. It could also put later writes into them.

**Found by** the backup's owner, by reading, and then by seed 263 of `simulate --backups` once the audit no longer excused it.

**How it showed.** An idle cluster was killed, and two of three nodes came back, one with a slow clock. `--at` a time 20 s before the kill then had writes that were made after the restart.

**Cause.** A voter tells a new owner the time of the last frontier, but knew it only in memory. After a restart of all, the time went on from the last *write*, which in an idle shard may be hours before the last frontier.

**Fix.** A node saves its frontier in its data folder before it uploads the file that has it (`TimeNote`). It dates nothing earlier, and tells its peers before it answers them.

**What failed.** The first fix took that time from the file `reached`. That needs no disk, but races with the takeover, and does nothing while the place is away, as it was in seed 263.

**Cost.** Sixteen bytes and a sync for each file, so two a second, on an upload's thread. No write waits for it.

**Tests.** `BackupClockStoriesTest.aSlowClockAfterAnOutage…` and `TimeFileTest`.
