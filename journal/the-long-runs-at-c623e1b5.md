# The long runs at c623e1b5

All of these shared a machine of 32 cores with other work, at a load of 60 to 115.

## Seeds

50,000 new seeds from 731000000 passed at c623e1b5. Of 10,000 with `--backups` from 731500000, 68 failed. Most had a moment with a write that came after its date.
They led to [fixes of the backup's time, and to changes in its judges](the-backups-time.md). After both, all but [one](bugs/a-lag-read-too-low-after-restarts.md) passed. No new seeds have run on the mended backup.

## The outside cases

Of 303 cases of earlier bugs, 295 ran: about half at c623e1b5, and the rest at 1705fe5d. 286 held.

| case | verdict |
|---|---|
| `one-new-disk-leaves-many-shards-short-for-minutes` | **Broken:** shards were still short after 128 s, with three cases on six cores. A later run on shared cores, with later fixes, healed in 41 s. |
| `torn-write-ends-the-coordinator` | Not staged: "the takeover made no large write". It ran as the machine was being cleared, and is not traced. |
| `overdue-holds-outlast-a-takeover` | Not staged, in two tries. |
| `old-failures-excuse-a-failing-jar` | Not staged, since its first bad jar now goes back by itself. Its heir in `faults/outside/mended` passes, and nobody else has checked that. |
| `sleeping-timers-exhaust-the-heap`, `authenticator-spins-and-node-stays-ready` | Not staged, as before. They have [heirs](two-checks-that-could-not-be-staged.md). |
| `a-base-lost-to-an-unmount-costs-the-whole-backup`, `the-backup-never-catches-up-with-a-busy-shard`, `status-is-well-while-shards-convert` | Not staged, as before. |

The last eight by name, from `upgrade-stays-shut-with-the-room-it-asks-for` on, are not in this count.

## A quarter of the long check

    ./holdfast check --tls --clusters 1 --rate 6500 --faults 125 --operations 5000000     # seed 120462458, at 1705fe5d, on six cores

Larkfield had 6.0 million operations, 1.8 million holds and 141 faults. Nothing was lost, and no answer was wrong. **`SERVICE` broke once:** a minute after an emptied disk, four of 80 shards were still being copied.
That is [the known slow return](bugs/slow-start-and-moving-shards.md). A build and seeds used the same six cores in that minute.

Notebooks was stopped in its closing episodes, after 147 faults, and has no verdict. Forums did not run. So the long check has still not passed whole.
