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

A starved sale's audit takes minutes, so there was time for only two pairs with half taken. [Among 33](the-best-host.md#among-33-hosts) and [309 hosts](the-full-size-with-ranking.md) the goals were met, once each.

The calm sale had a p99 of 14.3, 41.2 and 35.1 at 2d95dd09, and of 10.6, 26.5 and 20.1 at e2ab53f2, so its goal of 10 is missed. One of the later three gave 1,143 answers of 429. The rest of those six runs' output, with their steal, was not kept.
On an earlier day, 3f26d2c5 had 10.5, 139 and 16.9 with a steal of 2, 40 and 2, in turn with f19c17e4's 81, 444 and 55 with 15, 23 and 2.

## Faults, and three times the rate

A first run each of these four at e2ab53f2 missed its goal, and was worse than 2d95dd09's. But those had a steal of 200 to 433, against 1 to 109. So they ran again, in turn, with c623e1b5, whose product is nearly the same, and with 1705fe5d, which has later fixes.

| in turn | 2d95dd09 | c623e1b5 | the goal |
|---|---|---|---|
| **the owner is paused for 15 s:** back after, s | never; 39; 44 | 27; never; 27 | 30: met in two runs of three |
| gave up | 10,291; 2,351; 7,409 | 69; 987,764; 212 | |
| answers of 429 | 33; 37; 46 | 173,891; 3,768; 177,896 | |
| steal | 113; 26; 69 | 3; 1,465; 10 | |
| **a majority is paused for 10 s:** back after, s | 40; 42; 39 | 31; 28; 26 | 30: met in two runs of three |
| gave up | 7,825; 7,658; 5,371 | 584; 3; 0 | |
| steal | 44; 20; 11 | 15; 6; 6 | |

| in turn | 2d95dd09 | 1705fe5d | the goal |
|---|---|---|---|
| **ten cores are taken for 20 s:** back after, s | never; never; never | never; 27; 26 | 5: missed |
| gave up | 3,577; 25,393; 24,556 | 0; 3,348; 1,705 | |
| steal | 23; 413; 214 | 1; 2; 27 | |
| **60,000 a second:** granted | 44,421; 37,902; 44,148 | 24,358; 42,407; 38,529 | all, within 50 ms: missed |
| p99 | 22,413; 30,540; 22,544 | 30,671; 27,656; 30,409 | |
| steal | 0; 35; 0 | 409; 18; 59 | |
| **the calm sale:** p99 | 11.9; 6.9; 231 | 2,048; 67; 6.9 | 10: met in one run of three |
| steal | 6; 1; 258 | 602; 48; 0 | |

No calm run had a 429. At 60,000 a second both commits' rates follow the steal, so neither a gain nor a loss is shown there.

The run that never came back from a pause lost about half of the machine to its host, and granted 7,330 holds a second. The older commit had more steal in the other pairs with faults, so they overstate the gain by an unknown amount.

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
| The calm sale within 10 ms | The slowest 1% wait for the show's thread: in [an earlier profile](what-undoes-a-rehearsal.md#what-stands-in-the-way) its mailbox had a p99 of 7.5, and the gate 5. That thread has since gained only 4%. The roofline's own program once had 15.7 on such a machine. |
| 60,000 a second within 50 ms | That leaves 16.7 µs for a hold on one thread, which needs 21 to 23 at 40,000. |
| A pause, or a lost majority, within 30 s | Over HTTP/1.1 [the provider's connections](connections-for-a-show-that-is-behind.md) set the pace of catching up. That takes 26 to 31 s, so the goal has no margin. |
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

This was the list at c623e1b5. [A replay](replaying-the-speed-work.md) and [a record](a-record-at-c623e1b5.md) have since attacked these changes on real nodes, and [bugs/](bugs) has what came of the leads.

- `bench holds` and the crowd of readers were not timed in turn. In `bench/untuned.py`, chat's reads and gets from a giant map were 4 to 7% slower, and its other cases were not all run.
- An outside case of 3,000 charges in doubt could not be staged in three tries on a crowded machine, and was staged once at 2d95dd09.
- A paused owner's successor let holds expire in two runs of three, and in none of one at 60317689. A choked HTTP/2 link let up to 675 expire, where it let none in two runs before admission last changed.
- `a-provider-sheds-its-surplus.py --hangs-up` fails, with 95 late charges of 1,643.
- In a mixed cluster, older nodes never report a jar as proved. So a few failed turns on a new node may undo a good deploy. This is by reading.
- Sixteen pushes now share one time limit of a feed, so a slow fold may end it sooner. This is by reading too. It [was so, and is fixed](bugs/a-feeds-backlog-was-charged-as-one-call.md).
- Under a machine's load of 80 and lost packets, pipelined holds had no answer for 40 s, in the outside seeds 776493176 and 583985909. That was [the judge's mistake](bugs/the-judge-timed-a-whole-pipeline.md).
- A former owner logs "payments is not answering" for a provider that is well.
- The full sale through a kill of all nodes left a backup that equalled the cluster, but its buyers' answers were not audited.
