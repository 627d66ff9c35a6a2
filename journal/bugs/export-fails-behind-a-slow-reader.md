# `export` failed behind a slow reader

**How it showed.** An independent test of the operator's tools piped it into a program that took 300 lines a second. It exited with 1 after a third of them.

**Cause.** The thread that reads from a node also writes to stdout, and a node gives its pin up after a minute without a read. A backup onto a stalled volume had the same fault.

**Fix.** While a shard is being taken, `PinnedCluster` makes an empty read every five seconds. Spooling to a file would also outlast a lost node, but needs as much room as the export.

**Cost.** A command that is left stalled keeps its pins, and so the room of what has been overwritten since.

**Test.** `BackupCommandTest.aNodeKeepsHearingFromAReaderThatIsStalled`.
