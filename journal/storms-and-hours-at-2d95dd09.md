# Storms and hours, recorded at 2d95dd09

An independent record of clients' requests had an hour and four cores, which two or three runs shared. Sixteen runs of Larkfield had 2,969,447 requests and 501 faults and floods.
**No confirmed write was lost, and no answer disagreed with the ledger.** Three bugs were found:

- [A pause put charges that had never left in doubt](bugs/a-pause-doubted-charges-that-never-left.md), so their holds did not expire.
- [After a slow load, a watcher's first map showed an overdue hold](bugs/a-slow-load-showed-an-overdue-hold.md).
- [A running node hung up on clients that pipelined reads](bugs/pipelined-reads-were-cut-off.md).

## The record can fail

An earlier record once missed `early-reply`, since no early answer happened to be lost. So [storms.py](../faults/outside/storms.py) opens each run by cutting an owner off from its peers, but not from its clients, and then killing it.
Each plant had one run, with seed 1.

| plant | recorder | what broke |
|---|---|---|
| `early-reply` | storms.py | P1 8 times, P2 10, P3 8, P4 676, P5 9, and eight more promises |
| `no-g3` | storms.py | P5 30 times, P190 24 |
| `early-push` | storms.py | P2 and P36 27 times each, and four more promises |
| `ignored-doubt` | storms.py | P20 43 times |
| `forgotten-key` | [hours.py](../faults/outside/hours.py) | P28 13,593 times, P29 4,417, P209 2,543 |
| `young-unlogged` | hours.py | P22 41 times |

## The runs

Seeds were drawn at random. Threads interleave freely, so a seed does not repeat a run. "Earlier storms" is a recorder that is not in this repository. It has the same judge, and adds power cuts, frozen disks, deploys and crowds.

| recorder, and what it had | seed | requests | faults | result |
|---|---|---|---|---|
| storms: rebuilds among other faults | 172466003 | 112,196 | 60 | **Failed** on P11 and X3, four times each. A voter was paused before its shards had reopened after a rebuild, and they must wait for it (R7) |
| storms: wrong clocks | 241789199 | 130,355 | 41 | held |
| storms: a narrow way to the provider, HTTP/2 | 200352162 | 168,745 | 16 | **Failed** on P20 285 times and P22 20 times. See below |
| the same, with each 200 dated by the provider's kernel | 24212648 | 171,568 | 18 | P20 held. **Failed** on P22 once: a 200 that left 11 s after its hold was made decided nothing. Its attempt had probably timed out, but that is not proved |
| the same over HTTP/1.1 | 284485441 | 168,946 | 19 | held |
| storms: damaged files | 288072517 | 207,512 | 72 | held. No table of the store was hit, so the choice of files was changed |
| the same, on three nodes | 73264003 | 200,194 | 50 | held. Tables, manifests and the log were hit |
| storms: an upgrade from f19c17e4 in floods | 2396735 | 173,305 | 20 | Nothing broke, but it exited with 2, which is **no pass**: no view answered a read. That lane now has no onlookers |
| storms: starved nodes in floods | 143298963 | 181,773 | 21 | **Failed** on P26 1,102 times, all in one second. That was the recorder's own limit of 40 s for a pipeline, and holds were still being granted |
| earlier storms, HTTP/2 | 278495012 | 149,170 | 85 | **P22 broke** 124 times, which led to the first bug. **P58 broke** three times: one 503 took 15 s, as is known |
| earlier storms, with a backup | 14491891 | 74,971 | 47 | **P197 broke** six times, by the known gaps |
| hours: 1.5 hours | 98886485 | 135,137 | 7 | held |
| hours: 6.2 hours | 203295733 | 345,530 | 8 | held. The shards' dates refused 18,541 forgotten keys |
| hours: 7.5 hours, four nodes | 235281826 | 370,098 | 14 | held. They refused 22,063 |
| hours: no leaps, 500 buyers, starved nodes | 26162606 | 319,403 | 14 | held |
| promise-check.py: amnesia, no coordinator, stalled disks, a full backlog | 191517329 | 60,544 | 9 | held |
| features/check.py | 14118206 | 20,045 | 13 | F1 to F25 and L1 to L7 held. L8 had no observation, so it is **no pass**. It is not in the sums |
| `bench sale --rate 15000 --hold-time 3s`, which collapsed | | | | No wrong answer in 747,930 facts, but 579,433 requests went unanswered, so it **failed**. It is not in the sums |

Four more runs had **no verdict**. The earlier storms, on `early-reply`, lacked `wrk`. features/check.py lacked `aiohttp`. storms.py tried to damage an empty folder (seed 655325360), and asked for a queue that the kernel lacks (seed 152195130).

## The promises

| verdict | promises |
|---|---|
| held | P1 to P6, P8, P10, P16 to P19, P21, P23 to P25, P27 to P34, P36 to P43, P47 to P51, P53, P57, P190, P194 to P196, P199 to P201, P203, P204 and P209. P5 held in the record, and broke in the third bug's script |
| held, with reports that were traced to no breach | P11, P20 |
| held in part | P7, P9, P52, P54, P212 and P284: only through P1 to P4. P62: a full backlog refused no read. P131: two headers. P177: no `throttled` within a second. P186: no 412 for a young key. P255 and P256: crowds' reads. What F1 to F25 and L1 to L7 cover |
| **broken** | P22, P35, P124 and P126, by the first two bugs. P5 and P26, by the third. P58 and P197, as is known |
| struck, but not judged | P192: holds that expired uncharged behind the narrow way were not counted |
| not reached | All others. Among them are P12 to P15, P44 to P46, P55, P56, the clients, TLS and the rest of security |

## Old suspicions

- **Approvals that expired among 309 hosts.** With only the way *to* the provider narrowed, 285 holds expired up to 3.4 s after the provider had written its approval. With each 200 dated by when the provider's kernel had sent it, none did, in two runs.
  So those answers seem to have waited in the provider's socket, probably for acknowledgments that ride on the node's queued calls. The contract allows that, but the node's own backlog brings it about.
- **Charges for holds that an upgraded show lacked.** The upgrade above had 81,328 calls, and each matched the ledger. It was one run, and less overloaded than the old one.
- **Holds that were late on starved nodes, and the ring of young timers.** With payments off nothing excuses a late hold, and none of 167,568 that expired was late. The collapsed sale had none without a cause.
  The first two bugs can each make a hold late, but neither is shown to have caused the old reports.
- **Whether one watcher makes requests to a shut shard wait twice.** It did not, in one run. The longest wait was 10.6 s.
- **Keys older than five minutes** are now covered. Plain ones were repeated for an hour, and dated ones for the whole run, also after the wall clocks had gone back.

## Leads

1. A worker that loses its core between reading the clock and taking a request would let it pass a late timer. The window is tiny, and was not staged.
2. Whether the acknowledgments are truly what holds approvals back. A capture of packets would tell.
3. A read that has waited for a view, and then runs as a turn, gets a new deadline. Not staged.
4. A node that starts while it is cut off says that it is ready for about two seconds. Not staged.
5. While an object's calls are paced, its reads get 429. One show's hanging charges can shut out another's. Neither was staged.
6. Not mixed with storms: TLS, five replicas, answers that go to files, a proxy before the provider, and damage on a member of the coordinator. Leaps were not tried with payments, a backup or waiting replies.
