# Upgrades and the runbook, from outside

An independent test on real processes, on four cores. It began at 353c4c5f, which has format 15. Runs marked † had that day's later fixes, and format 16.

## The find

[After a power cut, the backup's lag began again at 0](bugs/a-power-cut-reset-the-backups-lag.md) for as long as the shards stayed shut. It showed in the runbook's power cut, and then in two of two runs of [its script](../faults/outside/mended/a-power-cut-resets-the-backups-lag.py), whose control passed.
The first fix still gave 0 in a node's first second, and failed the same script. The second passed it.

## What held

| script in `faults/outside` | runs |
|---|---|
| `old-data.py` | f19c17e4's backup and data folders. With `--continuous`, 2d95dd09's as well as its continuous backup, its cursor and its tables, once† too |
| `upgrade-in-turn.py`, from 2d95dd09 | `--faults 1`, `--faults 7 --all-go-back` and `--faults 3`†, with about 10,000 holds or more each. The lines and the tables ended with the cluster's state. Of 72 moments, 54 were right and none wrong. The other 18 were refused, all near a kill of all nodes, before `finish-upgrade` or at it |
| `runbook.py` | Each of its twelve procedures, with TLS. Three ran on a cluster that had been upgraded from 2d95dd09, and one† on one from f19c17e4 |
| `mended/an-old-backups-holes-heal.py` | 2d95dd09's backups of a restored cluster, after a fast clock, after both (also†), with lost files, and† with a retention of 30 s. Its own commands gave 1,749 of 2,061 objects, and 17 of 60. After the upgrade the newest moment and a stream had all |
| `mended/nodes-run-the-jar-that-the-manual-says.py` | Seed 1 for 25 steps, and seed 5† for 18 |
| `mended/a-failed-jar-stays-undone-through-an-upgrade.py` | Plain, and with `--copied`† |

Until `finish-upgrade` the backup still has 2d95dd09's gaps, so a stream restarted after a kill of all nodes, and once near an emptied disk and a restart.

## Runs that failed, or had no verdict

All were mistakes in the new scripts. Nobody else has checked their corrections.

- `old-data.py --continuous` looked for the holds of its probe in the sale's ledger.
- The plain `upgrade-in-turn.py` called all 24 moments wrong. It had not noted the holds that a second try gets after a decline. No moment lacked a hold, and the rest of that run held.
- `runbook.py` waited for an address, which `status` does not show, and was stopped. Four procedures then failed once each, and passed once corrected:
  - It wanted a stream to stop at a rebuilt cluster's folder while the old one still had more to give.
  - It used a barred name again while shards still counted on it.
  - It did not repeat a `declare-lost` that said to try again.
  - After a restore, it restarted nodes with the jar from before.
- It also ran this build's `check-app` against nodes of f19c17e4, which have no such route.
- The run with a short retention did not start, since 10 s is under the least that nodes take. It passed with 30 s.

After its runs had passed, `old-data.py` was changed to await the resumed stream's first line. It used to look at once, and could have seen none, or a later gap. It passed† so too.

## Not reached

A backup in S3 through an upgrade. The release archive and its units. A rebuild with `--lost`, `--found` or two histories. The procedures for quarantine, stuck turns, parked events, full disks and the admin token.

## Leads

- Restarts in turn on a jar that is already some node's unchanged `--app` leave that node on the deployed one, so the cluster stays mixed. The manual says so. But it also tells an operator to return to a jar of 0.1.0 by restarts, which then do nothing.
- While some nodes write to a copy of the place, `status` blames a slow place or a shut shard, since both copies have one id.
