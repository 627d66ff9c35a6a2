# A mark of untried calls went stale under another build, and approved holds expired

**Fixed, twice.** A build that does not understand the marks now refuses the data folder, the backup and the link.

**How it showed.** An outage of the provider left a backlog of charges, and the nodes were run for a while on another build, which sent them. When the first build returned, it expired holds whose approvals had gone unread.

- After a spell on 59f0a8b, which had no [marks](expiry-behind-a-backlog.md), 570 of 1,500 approved holds expired.
- After the marks had [gained exceptions](failing-refunds-stopped-new-charges.md), a spell on fd075b4 expired 800 of 1,500. A rolling upgrade from it, with one owner frozen, expired 215 and 94 in two runs.

**Found by** testers of those two fixes, on real processes.

**Cause.** Both changes raised no format, and let a build ignore a record that it did not know. But a build that ignores a mark sends the calls beyond it, and leaves it standing. The next owner that reads it takes those calls for untried, and its timers do not wait for them.

**Fix.** The first time, data folders got format 3 and backups format 4. The second time they got 4 and 5, and the link has version 6.

**Tests.** `DataFolderTest.aFolderOfTheFirstFormatIsReadAndThenShutToTheBuildsThatWroteIt` and `BackupFolderTest.aBackupOfTheFormatBeforeIsReadAndOneOfTheNextIsRefused`. They check the refusal. Nothing makes a later change of stored bytes raise a format.

**Cost.** That of [any new format](an-earlier-build-opened-a-later-folder.md): all nodes must be stopped for the upgrade, and only a backup leads back.
