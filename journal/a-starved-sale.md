# A starved sale

**Decision.** A large host whose loop waits for cores lingers for up to 2 ms, by its requests in hand (`Lingers`). Nothing else that we tried with threads and cores is kept.
**A starved sale waits for cores, and for nothing else, since the machine is full.** With a third taken it now keeps up, or nearly. With half taken, and on the short host, the goals are missed.

    bench/stages.py --duration 20s --busy-host --busy-host-share 0.33

Five nodes and their load shared 32 slow virtual cores. **No run on them was audited,** so none says who gave up. Rates are 0.81 of the hot show's answers, which is the holds' part, or in the tables of switches half its write turns.
*Steal* is in core-seconds. Most columns are of different machines, and the first sale on a fresh machine was always its worst.

## Where the time goes

A thread's figures are % of its time: running; waiting for a core; idle. The theft alone makes a thread that never rests wait 34 or 51.
*Before* is 69a2229d. *After* has the cheaper feeds, the compiler's limit of one trap and the watch of cores that is described below, and the last column has a fixed linger of 2 ms too. Neither has the shorter turn.

| | calm | third, before | third, after | half, before | half, after |
|---|---|---|---|---|---|
| holds a second, in the first 20 s or so | 20,000 | 16,400 | 20,000 | 3,400 | 11,400 |
| a second's p99, ms | 5 to 27 | up to 10,000 | 90 to 270 | up to 19,000 | up to 21,000 |
| steal | 0 | 0 | 0 | 8 | 0 |
| the show's thread | 100 with its spinning | 51; 48; 0 | 55; 42; 3 | 22; 78; 0 | 36; 62; 2 |
| the owner's loop | 83; 1; 16 | 37; 55; 8 | 46; 51; 4 | 17; 83; 0 | 26; 61; 13 |
| the busiest thread of calls | 37; 6; 57 | 32; 52; 15 | 32; 44; 24 | 20; 68; 11 | |
| the log's thread | 20; 21; 58 | 7; 23; 70 | 6; 19; 75 | 2; 11; 87 | |
| the gate's p50, ms | 1.5 | 15 | 15 | 250 | 25 |
| cores: all nodes | 12.6 | 11.4 | 9.7 | 9.6 | 7.8 |
| of those, feeds; compilers | 2.9; 0.5 | 3.2; 1.0 | 1.9; 0.6 | 2.3; 0.8 | |
| cores: the generator | 5.5 | 6.0 | 5.1 | about 4 | about 4 |
| a core's idle time, % | 40 | 6 to 12 | 11 to 23 | 1 to 8 | |

The release's sale seemed to leave half of its 16 cores unused. **We had not counted the generator,** which takes four, and whose buyers and provider run ahead of every thread of a node.
The show's thread was not full by its CPU, but it never rested. No sale waited for connections or credits. Safepoints took 0.4 s of 170 at most in any node. Before, with half taken, the five equally starved nodes also handed shards over twelve times.

## What each change gains by itself

A script drew every switch anew each one to three seconds of a sale that was behind, and we fitted each one's part. The figures are thousands of holds a second, and a difference of 0.8 is about twice its error.

| switch: off; on | half, steal 5 | two fifths, steal 3 | half, steal 347, with the shorter turn |
|---|---|---|---|
| **the loop lingers 1.5 to 4 ms** | 11.9; 11.7 and 12.3 | 15.8; 16.6 | **9.1; 11.3,** with the next |
| **the threads of HTTP linger 2 or 3 ms** | 11.6; 12.4 | 16.2; 16.3 | |
| the show's thread has a core to itself | 11.6; 11.9 | 16.1; 17.0 | 10.3; 10.0 |
| all threads keep off full cores, and no more | | 16.1; 15.6 | |
| eight cores for loops and the show's thread | 11.6; 12.3 | | |
| no corner: every thread on every core | 11.7; 12.2 | | |
| nice -19 for loops, logs and the show's thread | 11.8; 11.8 | | |
| nice 10 for feeds | 11.8; 12.3 | 16.6; 15.9 | |
| no spinning | 11.6; 12.4 | 16.7; 15.9 | |
| clients never on the loop; always | 12.2; 11.8 and 11.8 | 16.0; always 16.3 | |
| calls linger 12 ms | 12.2; 11.7 | | |
| tasks wait 4 ms for a worker that is awake | 12.3; 11.4 | | |

The first column takes a guess at the other shows' turns off, and the others do not, so compare only within a cell.

Only the linger gained every time, and most where the host was worst. It saved 0.3 to 0.4 cores at the same rate. One whole sale with a third taken and a fixed linger of 1 ms granted only 18,500, on a machine where no other such sale ran.
**The rule that is kept was not timed on 32 cores,** since the last four machines lost five cores or more to their hosts. A node that is behind has over 500 requests in hand, and so gets the 2 ms that were timed. A calm node's loop waits 1%, and the rule needs 20.

It was timed in one audited pair on 20 fast cores, with a third taken, 16,000 holds a second and 10,000 watchers, for 20 s. Every answer was right, and nobody gave up.

| | granted a second | p50 | p99 | the watchers' p99 | steal |
|---|---|---|---|---|---|
| without the rule | 13,547 | 2,114 | 8,159 | 8,520 | 1.8 |
| with it | 15,292 | 1,237 | 2,327 | 2,867 | 0.6 |

In one pair of whole sales with a third taken, the limit of one trap took the seconds' p99 from 500 to 2,100 ms down to 90 to 270. That is more than any switch here gave.

## The watch of cores, which lost

bcb91ad0 has it, with its tests. Five times a second it read each core's idle time, moved all the node's threads off cores that had none while others had, and pinned a hot thread that never rested.
That core was then full, so the machine's other nodes left it too, with no agreement among them. In a calm sale it did just that, and the p99 was the same.

It gained 6% once, and nothing in two other trials. On the short host it freed the feeds, but all four sales with it were worse than both without. Three of those four were their machines' first, so that is no proof.
It was 400 lines with no sure gain, so it is gone. The switches are in ab4cf02b.

## The stalls of 950 ms

**The disk stands still, for all five nodes at once.** We sampled every thread's state under `take-cores=10`. The logs were in `submit_bio_wait` for up to 0.90 s, while `kworker/31:1H-kblockd` was ready and did not run for up to 0.91 s.
The disk has one queue, whose interrupts go to the last core, and the event takes that. As we read Linux, a flush that has queued behind another is issued by that core's own worker, which cannot move.
The feeds also stood on taken cores for 0.94 s. But the stalls stayed once no thread of a node was there, and with a linger of 4 ms.

| sale, with ten cores taken | holds a second meanwhile | steal |
|---|---|---|
| 69a2229d, for 14 s | about 18,000 | 1 |
| with the watch of cores, for 14 s; and a linger of 4 ms | about 11,000; 11,000 | 16; 1 |
| with the watch, for 20 s | about 9,000, and still 28 s behind 14 s later | 8 |
| with the watch; without, on a swamped host | 2,700; 7,000 | 261; 205 |

## Wrong guesses

- **That the sale waited for something.** It waited for cores.
- **That precedence was the cure.** With a core of its own and the highest priority, the show's thread still ran only 39 or 40% of the time. We think that the generator's real-time threads take most of the rest, but our one trace fell on a swamped host.
- **That our own threads made the stalls.**

## What stands in the way

- **With half taken,** the show's thread gets 33 to 40% of a core, and a hold takes about 32 µs there. 14,000 a second need 26 µs, and the owner's loop and calls are then full too.
  With the shorter turn and without the linger, a sale of 30 s granted 9,800, at a steal of 6. Its show's thread was idle 8% of the time, and its loops 4 to 8.
- **On the short host,** the disk's interrupts. Moving those takes a privilege. Nodes that shared a lock for their syncs would still meet those of RocksDB and the coordinator. Nodes on machines of their own would not all stall together.
  A debt is then paid at 6,000 holds a second, since the provider's connections carry 26,000.
