# `status` looks again before it calls a handover an outage

**Decision.** If a shard has no owner or a copy is behind, `holdfast status` repeats its census for up to 3 s. It reports those two conditions
only for shards that no census found at full strength (`SteadyHealth`). Every other condition is reported at once.

## The problem

`LossAfterRestoreIT` failed once on a loaded machine, because `status` exited with 4 after the cluster had reached full strength. All six nodes were
up, and two shards had "no owner at this moment". One node owned 1 shard and the others 4 or 5, so the balancer was most likely handing shards
to it. The test was right: scripts act on that exit code, and a handover only delays requests for a moment.

We then polled `GET /cluster` for 35 s while a restarted node took back 15 of 48 shards. With that node at full speed, none of 2,463 censuses
saw a trouble. With it stopped for 45 ms of every 53, 4 of 634 found a shard with no owner. None of 22 runs of the old `status` fell into such a moment.

## Options

| option | why not |
|---|---|
| Have owners report that they are handing over. | The nodes answer at different moments, so a census can still see the new record and no owner. A handover that hangs would be excused too. |
| Repeat until one census is clean. | A large cluster that is being balanced may have some handover under way at every moment. |
| **Judge each shard over several censuses.** | Chosen. |

`GET /cluster` and the console still show a single census. The command takes 3 s longer when a shard really has no owner, or a copy stays behind.
