# An earlier build opened a later build's data

**Fixed.** The formats of data folders and of backups were raised, and are now both 5. The formats before are still read, and a folder is raised as it is opened.

**How it showed.** A review found that the rows of [idempotency keys](014-another-body-gets-the-first-answer.md), the log and the history of schemas had changed with no version raised. By its code, an earlier build
would answer a true repeat with 422. On real processes it did not get so far, and stopped with a stack trace.

**Cause.** The fixes that changed those bytes left the formats as they were, so nothing told an earlier build to keep out.

**Tests.** `DataFolderTest.aFolderOfTheFirstFormatIsReadAndThenShutToTheBuildsThatWroteIt`, and `BackupFolderTest.aBackupOfTheFormatBeforeIsReadAndOneOfTheNextIsRefused`.

**Cost.** The only way back to an earlier build is a backup that it made.

**It happened twice more,** with [the mark of untried calls](a-stale-mark-expired-approved-holds.md), and each time approved holds expired.

**A tester's attack, at 32e6737.** An upgrade from fd075b4d under load, with a suspended object and a killed node, lost none of 620 writes, its backup restored on this build, and 1,500 holds that were approved while it was down were all paid after the upgrade; fd075b4d refuses both a raised folder and a backup of format 5, so the case of the stale mark now ends at that refusal.

**A tester's attack, at 8f615c05.** The tester only read the raised formats, and staged nothing.
