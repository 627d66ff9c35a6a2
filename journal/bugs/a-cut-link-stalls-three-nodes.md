# One cut link seemed to stall three nodes

**The simulator was at fault: a second fault was still going on when it cut the link.** The nodes did what they should, and nothing was lost.

**How it showed.** Found by the simulator, in about one of 25,000 fresh seeds. Three of them broke `SERVICE_GOES_ON` at fd075b4d. In each, the link between two of three nodes failed, the third stopped taking entries, and no shard had a majority for five seconds.

**Cause.** A job of a simulated disk keeps the speed at which it began, and one job in 64 takes ten times as long. So a checkpoint's flush that began on a slow disk could go on long after the storm had ended.
An idle node hides that, and the cluster counted as sound. When the trial let the buyers back in, that node's log filled behind the overdue checkpoint, and it stalled [as it must](018-slow-table-lets-the-log-grow.md).
With one voter stalled and the other two parted, no majority is left, and no system could answer. The trial is meant to strike a sound cluster with one fault.

| seed | the flush | the storm ended | the link was cut |
|---|---|---|---|
| 28314098 | at b, from 9.9 s, for 31.7 s | 10.6 s | 14.2 s |
| 28530655 | at c, from 9.3 s, for 27.0 s | 9.4 s | 12.9 s |
| 28554120 | at c, from 6.8 s, for 11.4 s | 7.6 s | 11.4 s |

**Fix.** A trial begins only once every job that began on a slow disk has ended (`Trials.awaitSoundCluster`). The storm, the recovery from it, the trial's load and its five seconds are unchanged.
With only that change to fd075b4d, the three seeds run as before up to the trial, cut the same links, and pass.

**Test.** `LingeringFlushStoriesTest` has two stories. One shows that a shard with both faults waits, loses nothing, and serves again once the flush ends, though the link is still cut.
The other shows that a trial waits for such a flush. It failed without the fix under all 20 salts that were tried, and both passed with it under 41.

**Cost.** None to the system. A seed's trial may begin later.

**A wrong guess.** The third node kept reporting gaps, and we suspected that detoured frames crowded its link. The gaps only followed from the entries that it would not take.

**The second story once depended on the size of an entry.** It began the flush with twenty holds. When a hold came to log a little more, those also filled the log, and the node stopped as it must, so the fault no longer hid.
It now makes only the holds that begin the flush, asserts that the flush lingers, and makes the rest of its 120 after the cut.
