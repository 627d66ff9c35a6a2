# An interrupted restore left its copy behind

**Fixed.** An independent test of recovery found it, with SIGTERM and a small temporary folder.

**How it showed.** The repeat ended with "No space left on device", and every shard stayed shut.

**Cause.** Only `close` deleted the copy. The folder in which `export`, `inspect` and `changes` make a moment had the same fault.

**Fix.** Both use the `TemporaryFolder` that nodes already had for their jar. It holds a lock, and the next command deletes any whose lock is free. A command also deletes its own as a signal ends it.

**Test.** `TemporaryFolderTest`. The first case passes.

**Cost.** None. Copies that earlier releases left, `holdfast-backup-*` and `holdfast-fold-*`, have no lock, and must be deleted by hand.
