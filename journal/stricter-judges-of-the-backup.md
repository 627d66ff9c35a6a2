# Stricter judges of the backup

An independent review found that the backup's judges had come to excuse more than the manual does. These changes were made by the backup's owner. **Nobody else has checked them yet.**

## The simulator

| it excused | now |
|---|---|
| a later letter in any moment between eras, even one that a date gave | `DateAudit` checks each dated moment, with no such exception |
| any later letter, once one clock had been days slow | such a clock excuses a second |
| 1.1 s for one wrong clock | a second |
| up to 600 ms, since it noted the true time only between restores | 10 ms |
| a moment that a new owner withdrew | nothing. Seed 263 then found [a bug](bugs/slow-clocks-after-an-outage-changed-old-moments.md) |

One check is wider than it was. With notes every 10 ms, a node whose clock is *fast* is seen to date writes early too, since it goes by its peers' readings, which come late. So any clock that is over a second off excuses the second that the manual allows.
Our first version also gave a moment of wrong clocks just their error, and failed five of 200 seeds. It was wrong about those readings, and about dates that the clocks leapt over.

Seeds never found the plant `unconfirmed-frontier`, since a busy owner that is deposed holds its own frontier back. An ambush that only paused an idle one found nothing in 200 seeds.
Once it also held back the owner's news for up to 300 ms after it woke, seed 27 of 60 found it. With the ambush in most seeds, seed 11 of 24 does. That is still rare, and we do not know why.

Without the plant, 344 seeds passed before the ambush became so common, and 111 after. That is few: the machine was crowded.

## From outside

`moments.py` looked for the cluster's name in a cursor, which is deflated. So after a rebuild it gave `--afresh` at every start of a reader, and excused each. It now decodes the cursor, and allows one for each rebuild.
It excuses "within its state" only after a run that never said that it was following. A wrong clock, and the gauge, each get a second, where they had 1.1 and 1.5. See [the verdicts](../faults/outside/verdicts.md).

## The full sale through a kill of all nodes

`bench/backups.py outage` ran the default sale at 60317689 on 20 cores, and killed all five nodes after 21 s. No request was answered for 26 s, mostly for the nodes' rehearsal. The last was answered about 45 s after the sale's end.
The backup had 548 MB. A stream from before the sale read all of it without a restart, so it has no gap. Its 4,223,441 rows equalled those of the cluster, restarted from its disks, and six moments around the kill could be read.

**A time limit ended the sale's audit,** there and in a second run of 21 s. So the buyers' answers were not compared with the cluster's rows. The whole script has passed only at 200 holds a second.
