# The backup, the stream and deploys at c623e1b5

An independent test from outside, on unchanged nodes with three coordinators. No running cluster lost a confirmed write.

## What broke

Each repeated, and each script passes with `--control`. All but the last are fixed, and the scripts are in `faults/outside/mended`.

| script | how it showed | cause |
|---|---|---|
| `a-date-after-a-corrected-clock-gives-an-old-moment` | Most clocks were a minute ahead, and were put right. For the dates of the next 15 s, `--at` gave 127 of 687 confirmed writes, and no error (P194) | The old era runs on while the step is doubted. `Calendar.timeOf` then finds only the first time that those dates were shown |
| `a-deploy-drops-the-jars-defaults` | A jar that sets its time zone or a property only if it is unset lost both after a deploy (P241). With `--refused`, one node lost the serving jar's locale for formats (P205) | The new load sees the old one's value, which ends with that. Only `getProperty` is read for each load. `Place` keeps one locale, and not its categories |
| `a-bad-jar-outlasts-its-probation` | A jar whose every turn fails stayed, and `status` was well, after a repeated deploy, a refused one, or with one idle socket (P205) | Any new id gives `Deployer` a new `Attempt`, without the `Probation`. A socket's probes seem to count as turns that succeeded |
| `a-stream-ends-before-lost-files` | `changes --cursor` exited with 0, 296 writes short, on a backup that `export` refuses (P232) | Only `Moments.newest` reads `reached` |
| `a-false-start-under-a-mount-makes-a-gap` | A node had once begun a backup in its bare mount point. At a later unmount it wrote there, and the moments of that time were lost (P193) | Any marker passes `isMeantForBackup`, and another id makes a shard give up its backlog |
| `a-prepared-volume-gets-no-backup` | A new volume had the cluster's folder before it was mounted. No backup began, and the nodes asked for that folder | The old series' next file lands in it, so it is neither empty nor marked |
| `a-full-place-is-never-pruned` | A shorter retention removed nothing from a full place (P216) | The pruner writes `horizon` before it deletes, and a failing node does not take the reading over |

## What held

Three storms each ran a cluster, restored it into twice the shards, and did so again from the restored one. Clients recorded each request.
Each write sent a message, made a call and set a timer. Moments were compared with what was confirmed before them and begun after them, and the stream's lines and tables with the live state.
They drew from kills of one, two and all nodes, stops, pauses, empty disks, cut links, a paused coordinator, wrong clocks, deploys, and crashes of the readers and the database.

| run | result |
|---|---|
| S3, which was also killed and paused | Held. The third cluster's stream was judged, but time ran out among its moments |
| A folder that was unmounted, a retention of a minute, and `holdfast backup` under faults | Held. The checker flagged a failing jar that passed while no shard had a majority. The command said that it was unproved, as the manual allows |
| Four nodes, and steps of all clocks | Held, with no restart of the stream. Only dates after the last step were judged. 27 timers had not fired at the end. One node's clock had been an hour ahead, which would explain it, but their times were not read |
| The stream through an added component and constant, a rollback and a retired component, with feeds and deletions | It equalled `export`, followed and resumed |
| A restored cluster's first moments | Whole, or refused |
| A backlog of 1,250 MB, with a kill of its owner | No write was refused. The gap was refused, and the stream restarted |
| The newest files deleted under running nodes | Healed. The stream that had not read them restarted |
| Two rebuilds, each with an empty disk and `accept-loss` | The deployed jar answered every request, the backup began anew, and the stream stopped |
| `payments=off` with an empty disk, and on both kinds of restore | Refused |

## Leads

- After a rebuild, a node with an empty disk ran its replaced `--app` for 3 s. Its shards were shut, but its authenticator would be the old one.
- A node that has restarted cannot prove a jar, so three failures on a quiet node may undo one that has long served. Only read.
- A late failure loads the earlier jar afresh, though the manual says "static fields and all". It ignores hangs and the authenticator. Only read.
- After slow clocks are put right, the first 15 s of the dates that they left out should be given too. Only read.
- Not tried: faults during a restore, a folder that hangs, a pooler, TLS, and damaged files in `jars/`.
