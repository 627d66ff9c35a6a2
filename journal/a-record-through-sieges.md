# A record through sieges

An independent tester had an hour and four cores, on a machine with a load of 60 to 70. **No confirmed write was lost, and no client's answer was wrong,** in 917,819 requests under 342 faults and orders, and in three more runs that count neither.
One gauge was wrong. Each run was made once, with a seed that was drawn at random.

[sieges.py](../faults/outside/sieges.py) mixes what earlier records had only apart or not at all: power cuts that tear what was not synced, exhausted disks, a backup's place that some nodes lose,
and an operator who suspends, drains, deploys, inspects, exports and backs up meanwhile. `S` is that script, and its lanes are in brackets. One with `!` was in every storm.

| run | commit | seed | requests | faults | result |
|---|---|---|---|---|---|
| `S --seconds 130 --backup`, with the usual lanes | 353c4c5f | 14472 | 126,284 | 63 | held |
| `S --seconds 140 --nodes 3 --h2c` (inspect!, disk!, suspend!, process, power, link, provider) | 353c4c5f | 18171 | 128,778 | 40 | held |
| `S --seconds 130 --nodes 3 --backup --tls` (inspect!, place!, power!, clock, disk, wipe, link, flood) | 353c4c5f | 16907 | 85,978 | 46 | **X5 broke twice.** All else held |
| `S --features --seconds 130 --rate 80` (deploy!, power, disk, process, link, stall, drain, wipe) | 353c4c5f | 10807 | 31,054 | 35 | **L7 broke 3 times in 6.** L8 had no observation, and no disk was filled. All else held |
| `S --seconds 130 --nodes 3` (inspect!, disk!, process!, damage!, flood, link, copy, clock) | 353c4c5f | 26696 | 97,550 | 56 | held |
| `promise-check.py --seconds 150 --nodes 3 --onlookers --slow-ends`, with amnesia, no majority, long pauses, stalled disks, no coordinator, a full backlog and rebuilds | 353c4c5f | 15486 | 109,564 | 17 | held |
| `rooms/check.py --seconds 60 --faults disk,cut,process --restore` | 72e1c7d6 | 5573 | | | held |
| `tally/check.py --seconds 70` | 72e1c7d6 | 5946 | | | held |
| `browser/check.py --seconds 50` | 72e1c7d6 | 25761 | | | held |
| `S --seconds 110 --nodes 5 --replicas 5 --h2c` (inspect!, power!, disk!, suspend!, copy!, wipe, deploy, link) | 72e1c7d6 | 19937 | 137,386 | 35 | held |
| `hours.py --seconds 50` | 72e1c7d6 | 11853 | 131,238 | 7 | held |
| `S --seconds 110 --nodes 3 --backup --tls` (inspect!, place!, power!, wipe!, deploy, clock, provider, disk) | 22c144cc | 20278 | 69,987 | 43 | held |

**X5.** After all processes had lost power, and while no shard had reopened, the backup's lag read 1 s and 10 s. The newest moment was 14 s and 23 s old.
Another tester found [the same bug](bugs/a-power-cut-reset-the-backups-lag.md) at that time, and wrote its script. The last run has the fix, but only two of its comparisons had a lag of over 3 s.

**L7.** Three sockets' closes were handled 21.4 to 21.6 s after their node was killed. A second node of four lost its disk five seconds after that kill, and a third had its syncs stalled.
That fits [the known delay](bugs/an-outage-put-off-a-dead-sockets-close.md) after an outage that ends with a new owner. It was not traced further, and the judge was not changed.

## It can fail

| plant | run | seed | what broke |
|---|---|---|---|
| `early-reply` | `S --seconds 5 --nodes 3` | 18570 | P1 twice, P2 twice, P4 2,887 times, P190 2,520 times, and six more |
| `early-reply` | the same | 18745 | P1 5 times, P2 5, P4 66, P190 48, and four more |
| `no-sync` | `S --seconds 60 --nodes 3` (inspect!, power!) | 7847 | A node said that its disk was behind, and the shards stayed shut, so no ledger could be read. That exited with 2. It now counts as a breach of P11, as in `promise-check.py`, but was not run again |

The margin for `early-reply` is thin. The second run also sent each doomed owner twenty holds at once. None was answered, so that was taken out again (cd1bdba6).
The rules for the operator's looks and for suspensions met no plant. They fail a record whose looks are dated 8 s later, and whose suspensions last 3 s longer.

## Not reached, and leads

1. The exhausted disks had a few megabytes of data. So snapshots that do not fit, and a backlog of the backup's that outgrows a short disk, were not reached.
2. Nor were S3, `accept-loss`, `calls --end`, a rebuild beside power cuts, or a socket of a suspended object.
3. A new owner of a shard whose disks are exhausted, with calls in doubt, was struck only by chance.
4. No run had over a few hundred holds a second but for floods of 6,000, so no shard was hot enough to be moved for its load.
