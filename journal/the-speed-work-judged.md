# The speed work, judged

2d95dd09 and e2ab53f2 ran in turn, with five nodes and their load on 32 virtual cores. Every run is here, and none had a wrong answer. Waits are in ms, and *steal* is in core-seconds.
*Slow* cores had a probe of about 1.45 µs, and *fast* ones 1.0. The starved sales ran for 30 s over HTTP/1.1, under the later generator, and the others under the earlier.

| in turn | 2d95dd09 | e2ab53f2 | the goal |
|---|---|---|---|
| **a third taken, slow cores:** granted a second | 14,511; 14,281; 19,445 | 15,654; 19,978; 19,990 | 19,000: met in two runs of three |
| gave up | 1,318; 21; 0 | 0; 0; 0 | nobody: met |
| p99 | 26,608; 24,117; 1,335 | 20,578; 1,303; 432 | |
| steal | 11; 16; 0 | 9; 7; 0 | |
| **half taken, fast cores:** granted a second | 6,459; 2,605 | 11,087; 11,526 | 14,000: missed |
| gave up | 133,595; 274,088 | 22,992; 21,003 | |
| steal | 1; 52 | 3; 3 | |
| **40,000 a second, fast cores:** p99 | 73; 451; 208 | 103; 101; 116 | 25: missed |
| the show's thread for a hold, µs | 21.9; 22.7; 23.6 | 20.9; 22.6; 22.1 | 18 on a slow core: missed |
| steal | 22; 29; 27 | 64; 84; 10 | |

A starved sale's audit takes minutes, so there was time for only two pairs with half taken. `calm`, `triple`, `short-host`, `pause` and `majority` are not in this table.
[The last two](connections-for-a-show-that-is-behind.md) were back in 25 and 29 s on a build between those, once each. [Among 33](the-best-host.md#among-33-hosts) and [309 hosts](the-full-size-with-ranking.md) the goals were met, once each.

## What each change gains by itself

| change | gain |
|---|---|
| [One wrong guess for a compiled method](guessing-once.md) | With a third taken, a p99 of 90 to 270 for 500 to 2,100, in one pair |
| [Watchers yield](watchers-yield-to-buyers.md) | 1.6 cores of 20, while CPU is short |
| [A longer linger](a-starved-sale.md#what-each-change-gains-by-itself) | From nothing to a quarter more holds, the most on the worst host |
| [Rows encoded at the commit](rows-encoded-at-commit.md), and [timers and calls without copies](a-timer-in-its-calls-record.md) | 8 to 15% and 5% of the show's thread in a meter. **The sales above show only about 4% for both** |
| [A full provider's idle connections](connections-for-a-show-that-is-behind.md) | 600 more calls under way |
| [Ranked hosts, and keys that are read in parts](the-best-host.md) | Not measured alone |

## What stands in the way

| the miss | the measurement |
|---|---|
| Half taken | The machine is full: the generator takes four of the 16 cores that are left. The show's thread gets 33 to 40% of a core, even pinned and first in line, and a hold takes 31 to 34 µs there. 14,000 a second need 26. |
| A third taken, in its worst run | A hold took 36 µs, against 27 in the two that kept up. Two thirds of a core carry 19,000 only up to 35, and the thread gets less. We do not know why that run was slower. |
| 18 µs, and with it 40,000 a second within 25 ms | At 22 µs the thread is 88% full, so any stolen moment makes a queue. Its profile is flat, and no timer at all would save only 8%. A show would have to be several objects. |
| Ten cores taken | The disk's own worker in the kernel stands still on a taken core, for all five nodes. Moving it takes a privilege. |

## Tests that became kinder

An independent review read all changed tests and judges. None was deleted. These allow more than before:

- `RestoreAudit` excuses a second of later writes under a fast clock, where it excused none. It was widened after seeds had failed, and is otherwise stricter.
- `FakeSite` knows exactly when a mount is missing, where a node must guess.
- `MirrorTest` decodes four times before its old assertion. `LinesTest` has a smaller line, since it demanded a bug.
- `ResponseDecodingTest` takes an answer that is cut after its last chunk for whole.
- The benchmark's audit waits longer: for long holds, and for requests that buyers gave up.
- `HangingServiceTest` was judged weaker than the `ChokedServiceTest` of 2d95dd09, by the author of admission.

Nobody but their authors had checked the changes to `proxies.test.js`, `ChangesIT`, and the probes of `DeployOrdersIT` and `ProcessWideTest`. The first two, and three of those above, [were checked later](five-changed-tests-checked.md).

## Not checked, and leads

- No independent test has attacked any of these changes on real nodes, nor the new rule for admission.
- `bench holds` and the crowd of readers were not timed in turn. In `bench/untuned.py`, chat's reads and gets from a giant map were 4 to 7% slower, and its other cases were not all run.
- An outside case of 3,000 charges in doubt could not be staged in three tries on a crowded machine, and was staged once at 2d95dd09.
- A paused owner's successor let holds expire in two runs of three, and in none of one at 60317689. A choked HTTP/2 link let up to 675 expire, where it let none in two runs before admission last changed.
- `a-provider-sheds-its-surplus.py --hangs-up` fails, with 95 late charges of 1,643.
- In a mixed cluster, older nodes never report a jar as proved. So a few failed turns on a new node may undo a good deploy. This is by reading.
- Sixteen pushes now share one time limit of a feed, so a slow fold may end it sooner. This is by reading too. It [was so, and is fixed](bugs/a-feeds-backlog-was-charged-as-one-call.md).
- Under a machine's load of 80 and lost packets, pipelined holds had no answer for 40 s, in the outside seeds 776493176 and 583985909. That was [the judge's mistake](bugs/the-judge-timed-a-whole-pipeline.md).
- A former owner logs "payments is not answering" for a provider that is well.
- The full sale through a kill of all nodes left a backup that equalled the cluster, but its buyers' answers were not audited.
