# A full place was never pruned

**Open.** The change below mends the story, but the script still fails on real processes, and we have not traced why. `status` shows that the uploads fail.

**Found by** an independent test of the backup, on real processes.

**How it showed.** The place was full, and the nodes were restarted with a shorter retention. No file was removed.

**Cause.** Only a node that could upload took over the reading, and the pruner had to write `horizon` before it removed anything.

**What was tried.** If no node can upload, the first by name reads all the same. If `horizon` does not fit, it is written after the removal.

**Cost.** In between, a removed moment is refused as lost, and not as too old. While the place is away, one node tries to read it each second.

**Tests.** `ReadBackStoriesTest.aFullPlaceIsPruned…`, and [the script](../../faults/outside/open/slow/a-full-place-is-never-pruned.py).
