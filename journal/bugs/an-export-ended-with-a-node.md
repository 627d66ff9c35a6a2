# An export ended when a node failed

**Found by** [a trial of the operator's tools](../an-operators-trial.md). The command exited with part of its lines written.

**Cause.** Only the process that pinned a shard has it at that moment, and lines that had left could not be taken back.

**Fix.** An export starts over as a backup does (`Attempts`), and its lines wait in a `Spool` until all are read. Going on from another owner would mix two moments.

**Cost.** The temporary folder needs room for the output, and the first line comes only at the end.

**Test.** `BackupCommandTest.anExportStartsOverWhenANodeFailsAndWritesEachLineOnce`.
