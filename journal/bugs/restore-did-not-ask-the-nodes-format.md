# `restore` did not compare the backup's format with the nodes'

**Fixed.** Each node says which format it reads, and the command loads nothing while a node that is up reads only an earlier one, or does not say.

**How it showed.** Found by a review of [the same gap in `backup`](a-backup-had-its-commands-format.md), by reading. Only the command checked the format, against its own build. Nodes take rows without looking at them, so a later command could fill earlier nodes with rows that they [misread](an-earlier-build-opened-a-later-folder.md).
Nodes of fd075b4 were spared only because their answer to `GET /cluster` lacks a field.

**The fix.** `GET /restore` has `format`, and `Restore` checks it in every round. The field may be missing, so that `accept-loss`, which reads the same answer, still works during an upgrade.

**The test.** `RestoreTest.aNodeThatMayNotReadTheBackupsFormatIsSentNoneOfIt` was seen to fail without the fix.

**The cost.** This build's `restore` refuses the nodes of every earlier build, even those of format 5. Their own command still works. A node that is down during the restore is not asked.

**A tester's attack, at ea777e01.** This build's restore refused nodes of 50b9371e, whose own command then restored them, and backups of such nodes taken by either build's command were restored into this build's nodes with equal checksums.
