# Clocks that fell back took the dates of the place's outage

**Fixed, while any node runs on from before the outage.**

**Found by** an independent test of the backup, on real processes.

**How it showed.** The place was away for a minute, in which all clocks fell 50 s behind. `--at` with a date from before the step gave 489 writes where 78 had been made. After a step forward, those dates were refused.

**Cause.** Readers know which dates the cluster has seen only from files. An outage's backlog is uploaded later, so its dates looked like ones that the clocks had left out. That held too if the step came after the place was back.

**Fix.** A node notes the time that it sees pass while its frontier stands still, and uploads that ahead of its next file (`Witness`). Those files are what a node with no shards would have written, in a folder of their own. So the format is as it was.

**What was not chosen.** A file that is only named by the era's last time would look like a leap. Cutting the backlog at the era's end needs several cuts under way at once.

**Cost.** Two small files for each node and outage of over seven seconds, and two more for each hour of it. Readers list that folder for two hours, as they do that of a run which has ended.

**Limit.** The note is in memory. If all nodes restart while the place is away, the time before that is [like an outage](clocks-set-forward-in-an-outage.md) of the nodes. Clocks that then fall back into it give its dates their own moments, until they are put right.

**Tests.** `BackupClockStoriesTest.datesOfThePlacesOutage…` and `norAreTheyLostIfTheClocksLeap`. `norIfEveryNodeHasRestartedMeanwhile` is expected to fail. [The script](../../faults/outside/mended/a-step-while-the-place-is-away-gives-a-later-moment.py) passes on real nodes.
