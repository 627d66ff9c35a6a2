# The fixes to the backup, to full disks and to feeds, tried from outside

An independent test of 353c4c5f, on unchanged nodes that shared four cores with their load. No running cluster lost a confirmed write, or gave a stale or wrong answer.

## Found

| what | runs | script |
|---|---|---|
| All clocks fell 50 s behind while the place was away. `--at` then gave 489 writes for a date by which 78 had been made | 2 of 2, at all six dates. It passed with the place there | `a-step-while-the-place-is-away-gives-a-later-moment.py` |
| Fast clocks were put right while it was away. `--at` then gave 178 of 440 confirmed writes | once | the same, with `--corrected` |
| Clocks leapt forward while it was away. The right dates before that were refused | once | the same, with `--ahead` |
| [A spared disk refused the snapshot that its shard needed](bugs/a-spared-disk-refused-the-snapshot-that-was-needed.md), so one failed link stopped its reads | 2 of 2. It passed with a dead node instead, and with room | `a-spared-disk-refuses-the-snapshot-that-is-needed.py` |

The first three have one cause: a reader judged how far an era went by the files that are named in it. With its fix, at 64d6e0e6, all three forms passed once, and so did `shallows.py --seed 5` with tables.

## What held

The scripts are in `faults/outside/rooms`.

| run | result |
|---|---|
| `shallows.py`, seeds 1 and 2, on three and four nodes. Another program left 30 to 400 MB of some disks, under kills, pauses, cuts and a place that was away | Every answer, the stream's lines, its tables in the first run, and 16 moments were right. In the second, no run of `changes --cursor` falsely said that files were gone. Three failed around the outages of the place, and we did not keep their words |
| `arrivals.py`: three restores of 360 MB under kills, a stop, a pause and emptied disks. In two, one disk had 500 and 300 MB | Each equalled its source, also without one node. No node stopped |
| `backlog.py`: 1,300 MB went through disks of 1,000 MB while the place was away | Writes paused for 5 s at most, and the backup went on afterwards. With one such disk, none paused, and its copies returned |
| `halls.py`, on three and five nodes: saved messages of up to 900 kB, and folds of up to 1.2 s, while single links failed | 24,808 messages came once and in order, every view was right, and nobody was closed |

## Runs that had another verdict

The second script took four forms. Two had the other voter lose its disk, and passed: that node was away long enough for the snapshot, or got its own copy without the spared one.
One failed for a wrong reason, since it demanded writes, which such a shard rightly refuses. One restarted two nodes to make them forget their entries. It failed, but that staging depends on a race.

## The changed tests

| test | verdict |
|---|---|
| `RollbackTest` | Stricter: it demands that the turn succeeds, and where the copy is |
| `MachineBytesTest` | As strict |
| `old-failures-excuse-a-failing-jar.py` | As strict. It still fails on 2d95dd09 |
| The bounds of a pipeline in `promise-check.py` | Stricter on a silence, and kinder on pace: 600 holds have 70 s, not 40, and holds that are never sent fail nothing. No promise names a pace |
| `AilingDiskStoriesTest` | The heirs of `aFullDiskTakesNoWriteEvenIfItsShardNeedsIt` were kinder. The full owner's shard no longer needed it, and no test showed that a follower stops after 16 MB |

## Leads, all only read

- A voter whose disk hangs should shut a shard as the failed link does, if the third is spared.
- `--at` compares the reader's clock from before its listings with files from after them. So where those take over five seconds, it should refuse the last 30 s, and blame the clocks.
- Once the era before a wrong one is pruned, the wrong one's dates should be given.
- With `--backup`, an owner's first entry has a stamp. So a takeover may stall once full disks have spent their 16 MB.
- Not tried: S3, a folder that hangs, swapped mounts, five replicas, slow links, and the rechecks of watchers.
