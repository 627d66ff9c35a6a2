# An earlier build opened a later build's data

**Fixed.** Data folders have format 2, and backups format 3. The formats before are still read, and a folder is raised as it is opened.

**How it showed.** A review found that the rows of [idempotency keys](014-another-body-gets-the-first-answer.md), the log and the history of schemas had changed with no version raised. By its code, an earlier build
would answer a true repeat with 422. On real processes it did not get so far, and stopped with a stack trace.

**Tests.** `DataFolderTest.aFolderOfTheFirstFormatIsReadAndThenShutToTheBuildsThatWroteIt`, and `BackupFolderTest.aBackupOfTheFormatBeforeIsReadAndOneOfTheNextIsRefused`.

**Cost.** The only way back to an earlier build is a backup that it made.
