# Attacking young timers, views and deploys

Timers and rows that stay in memory, shards that rest, credits, reads from a view and `deploy` came together. Somebody who had written none of them
read them, and tried them from outside for half an hour, on four cores of a busy machine. The scripts are in [faults/outside/tally](../faults/outside/tally).
No confirmed write was lost, and no read was stale. These are single short runs, and the scripts have not been tried on planted bugs.

## Broke

| case of `deploys.py` | what happened | since |
|---|---|---|
| `away_for_a_rollback` | A node was down while its `--app` was overwritten, deployed and rolled back. It came back on the jar that had been rolled back | 16edbb90 mends it, and the case passes |
| `restart_after_a_stopped_deploy` | A jar was copied over `--app`, and its deploy stopped because every write failed. Each node that restarted then ran it | [Mended](deploying-a-jar.md#a-deploy-that-goes-back), and the case passes |
| `rollback_of_a_jar_that_hangs` | Turns that block or spin in the bad jar outlive its rollback. Their objects were still stuck after 86 s | [Mended](deploying-a-jar.md#turns-that-hang), and the case passes |

## Held

| check | what it met |
|---|---|
| `promise-check.py` in an earlier form, seed 7411, 150 s | 102,257 requests and 14 faults. P50 and P53 were not seen |
| `check.py`, seeds 1 to 3 | 34,076 confirmed writes, 149,586 reads from views, 2,975 repeated keys and 2,779 refusals. Undone turns, deletions, a kill, pauses of the owner and of a majority, an interrupted deploy, a kill of all nodes in a deploy, and a restored backup |
| `quiet.py` | 256 resting shards. No timer was over 383 ms late, with owners killed or paused, with young timers, or with a follower that had slept |
| `quiet.py --disks` | Each disk of a quiet cluster was emptied in turn |
| `deploys.py` | Objects that waited after a rollback resumed with the next deploy. A killed coordinator and a paused node only delayed a deploy. A jar of 200 MiB reached an emptied node, and survived a restart of all |

## Not reached

Deploys with TLS or with two-way sockets. Credits with peers of an earlier release. Views behind a partition, as against a pause, or behind an overdue timer.
The eviction of an object with young timers was only read. `faults/outside/features` was not run.
