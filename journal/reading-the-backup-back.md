# Nodes believe only what can be read back

## The problem

Nodes believed every put that had succeeded. So [lost files went unnoticed](bugs/lost-files-of-the-backup-went-unnoticed.md), and [the lag read low](bugs/the-backups-lag-read-low.md), each in three ways.

## The options

| option | why not |
|---|---|
| each node lists its own files | a shard's chain runs through earlier owners' folders, and a shard with no owner is nobody's |
| each owner checks its shards' bases and earlier owners | a request a minute for every idle shard, and a second set of rules beside the restore's |
| one node runs the restore's search now and then | it holds every span of the last hour: some 300 MB for five busy nodes, by arithmetic |
| **one node follows the headers with the restore's code, and joins spans as it goes** | chosen |

Only the last was built.

## How it works

`ReadBack` uses the `Catalog` and the rule for the newest moment that a restore uses. Its chains join spans that touch, so its memory grows with shards and nodes, and not with files (`BriefChain`).

A file that is lost after it was read needs another look. Every 30 s it counts each run's files by listing them, and looks for the bases (`Census`). If a count differs it reads everything again, since a joined span no longer says which file it came from.

It tells its peers the moment, the shards whose claims the files do not bear out, and the runs whose claims were in a missing file. Owners answer with a base or a roll. A hole names the base that it is about, so word that comes late or twice makes no second base.

The reader is whichever node had the job longest, and otherwise the first by name that reaches the place. We first meant the owner of shard 0 to do it. But that moves with the balancer, and may be of the last release during an upgrade. Each move costs reading up to an hour of headers again.

## What it costs

These are counts of requests, from the code. Nothing was run with 300 nodes.

| | puts a second | gets a second | listings a second |
|---|---|---|---|
| 3 idle nodes | 0.6 | 0.6 | 0.9 |
| 5 busy nodes | 10 | 10 | 7 |
| 300 busy nodes | 600 | 600 | 50, and 80 for the count |

Where a listing is priced as a put and a get as a twelfth of one, that adds 30% to the bill of 300 nodes, and 80% to that of five.

A node that takes the job over reads up to 7,200 headers for each busy node, 64 at a time. At 20 ms each that is 11 s for five nodes, and about a quarter of an hour for 300. The lag grows meanwhile, so it errs on the safe side, but the alert would fire.
A file in which the reader saves what it knows would end that. It is not built.

Only headers are read, and bases are only listed. Damage further into a file shows at a restore, which then names an earlier moment.

## Wrong guesses

- Timers began at 0, and a node's clock need not. Three seeds in ten never began to read.
- A node that waited 1.5 s for its peers before it made a marker also delayed every new cluster's backup. It now waits only until it has heard from all.
