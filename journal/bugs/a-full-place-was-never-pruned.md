# A full place was never pruned

**Fixed.**

**Found by** an independent test of the backup, on real processes.

**How it showed.** The place was full, and the nodes were restarted with a shorter retention. No file was removed.

**Causes.** Only a node that could upload took over the reading, and the pruner had to write `horizon` before it removed anything.
A first fix mended just those, and the script still failed. Only time in which files were written counted towards the retention, so a full place never aged. Its oldest retained moment went on needing the first base, and every file since.

**Fix.** If no node can upload, the first by name reads all the same. If `horizon` does not fit, it is written after the removal. The time for which that node has read the place, and its puts have failed, counts too, by its monotonic clock.
So a full place loses its old files at the usual pace, with or without a shorter retention. The last moment stays.

**What failed.** At first any wait for the next file counted. An independent test showed that an outage of most nodes then removed the past.

**Cost.** In between, a removed moment is refused as lost, and not as too old. While the place is away, one node tries to read it each second.

**Tests.** `ReadBackStoriesTest.aFullPlaceIsPruned…` and `andOnceItsFilesHaveAged…`, and [the script](../../faults/outside/mended/a-full-place-is-never-pruned.py).
