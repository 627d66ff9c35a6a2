# A stream restarts on a whole backup, after a quiet spell

**Fixed.** The stream says that it restarts, and its state is right afterwards. The changes between are skipped, though the backup has them.

**Found by** an independent test of the change stream, at 1fc48b9e. 2d95dd09 has it too.

**How it showed.** A reader saved its cursor and ended. The cluster was switched off for eleven minutes, took 35,000 writes in nine, and was restarted in turn.
The reader's next run said "the backup lacks changes of shard 0", and gave only the present state. It did so each time, on three clusters. In two of them libfaketime stood in for the quiet spell.
Before the restarts, the same cursor gave every change. After them, so did a cursor from the end of the quiet spell.

**Cause,** by reading. `Tail.advance` doubles its step while it finds no entries. `Catalog.extend` reads one page of 1,000 files of each run, which is 500 s of a busy node.
A longer step thus reads the claims of the new runs without the last files of the old ones. `awaitGap` takes that for a gap, at once if the step is over 15 s.
An idle cluster, or a place that was away, should lengthen the step too. Those were not run.

**The fix that its finder proposed.** Read all the pages up to the step's limit before any claim counts, or end the step at the last file of a full page.

**Test.** `faults/outside/mended/a-stream-restarts-after-a-quiet-spell.py`.

## The fix

`Catalog.extend` reads no run's files beyond the end of any run's full page. So what it knows is always all that there is up to some time. Reading every page of a long step would have had no bound on memory.
`StreamStoriesTest` failed with the same message without it. The script passes.

**Cost.** A reader that is far behind lists some names twice.
