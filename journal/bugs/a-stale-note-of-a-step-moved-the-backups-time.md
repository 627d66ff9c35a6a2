# A stale note of a step moved the backup's time

**Fixed** by 74d15ffba, unless the other nodes have just started too. It came with 7629fdd92, and was in no release.

**Found by** an independent test of that change, on real processes.

**How it showed.** All clocks were a day ahead for four seconds, and one node was killed then. It started 45 s after they were put right, and took the backup's time a day ahead. `--at` refused 5 of 13 true dates, and no moment bore three of them.

**Cause and fix.** The node had noted the step on its disk, and followed it at its start, though the others never had. [Such a note is now dropped](clocks-set-forward-in-an-outage.md) if a running cluster is in an earlier era.

**Test.** [The script](../../faults/outside/mended/a-stale-note-of-a-step-moves-the-backups-time.py).
