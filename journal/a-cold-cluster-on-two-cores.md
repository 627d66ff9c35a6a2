# A cold cluster on two cores

**Decision.** `holdfast cluster` rehearses for its full 20 s even with under two cores for each node. It used not to rehearse there at all. With fewer than eight cores, its processes also use [only the first compiler](#the-first-compiler-everywhere).

## The problem

`BenchIT`'s sale with four faults left 361 buyers unanswered at 96563515. It has two cores for three nodes, the coordinator and the load, and every job of that CI run took about half as long again as usual.
The show answered two requests a second, of 370, for its first ten seconds. The nodes' CPU went evenly to their compilers, loops, HTTP and turns, so we read that as code which was not yet compiled.

## Options

Two or three runs each of that sale, on two cores each of a busy machine. The first two sets lack the wiped follower. Compare rows only within a set.

| set | | unanswered | p99, s | answers a second in the first ten |
|---|---|---|---|---|
| 1 | 96563515 | 745; 968 | 31; 32 | 2; 7 |
| 1 | without the lesser inlining of small hosts | 973; 9 | 32; 30 | 4; 5 |
| 1 | without the rationing of refusals | 169; 89 | 31; 31 | 3; 6 |
| 1 | 8e24a054, which had passed | 117; 65 | 31; 31 | 12; 5 |
| 2 | 96563515 | 2,075; 595 | 32; 31 | 6; 9 |
| 2 | only the first compiler | 0; 2,000 | 29; 32 | 11; 3 |
| 2 | ten times the second compiler's thresholds | 98; 0 | 31; 28 | 5; 14 |
| 3 | 96563515 | 0; 0 | 19; 20 | 17; 5 |
| 3 | a rehearsal of 2 s | 0; 0 | 11; 13 | 239; 208 |
| 3 | of 4 s | 0; 0 | 13; 17 | 164; 90 |
| 3 | of 7 s | 0; 0 | 14; 17 | 131; 98 |
| 4 | no rehearsal, the first under a profiler | 3,614; 1,517 | 32; 32 | 3; 2 |
| 4 | none, and no short time slices | 0; 776 | 25; 32 | 37; 20 |
| 4 | none, and a nice second compiler | 0; 1,898 | 19; 32 | 29; 7 |
| 4 | a rehearsal of 2 s | 0; 155 | 25; 31 | 21; 4 |
| 4 | of 10 s | 0; 0 | 24; 30 | 38; 35 |
| 4 | of 20 s | 0; 0 | 20; 20 | 69; 40 |
| 5 | no rehearsal | 1,788; 440; 973 | 32; 32; 32 | 10; 19; 0 |
| 5 | none, and no short time slices | 450; 141 | 32; 31 | 15; 8 |
| 5 | the same, and a nice second compiler | 188; 957 | 32; 32 | 7; 8 |
| 5 | **a rehearsal of 20 s** | 0; 0; 0 | 19; 22; 22 | 108; 101; 86 |
| 5 | the same, and no short time slices | 0; 0 | 22; 27 | 43; 55 |

Our first wrong guess was that one of the newest changes had broken it: the older commit fails as well. It left fewer unanswered, though, so the rationing may make such a backlog worse.

Our second was that 2 s would do. CI failed in the same way with that (206ce93e). The third set had probably flattered it: its sales began 20 s later, perhaps on a quieter machine. The fourth was disturbed by a heavy load that ended half way. Only in the fifth were the cores equally busy throughout, with loops of idle priority.

In the profile the compilers had 36% of a node's time, and the rest was flat and mostly in interpreted or first-tier code. So the cure only moves that work ahead of the first client. **It costs a small machine up to a minute at each first start,** and the sale on two slow cores is still 20 s behind. The test and its two cores are unchanged.

## It failed again at 043ff0b5

`BenchIT.aSaleIsRightThroughFaultsAndAcrossDates` failed in a whole run of the tests, after passing in eight. No answer was wrong, but 2,119 buyers gave up. The show was a second behind from the start, and the nodes had about one core among them.
We then ran that sale sixteen times at once, on two cores each: four times each at 965d927b, 10fb071f, 55b194d8 and 043ff0b5. None ended within 215 s. In their ten seconds they gave 14 to 110, 12 to 156, 29 to 85 and 10 to 51 answers.
So the release collapses too when the machine is that crowded, and the runs do not show whether later code is worse.

## The first compiler everywhere

That run also [failed `UnderLoadIT`](bugs/restarts-on-a-small-host-took-a-minute.md). We restarted one node of an idle cluster on two cores, once for each row.

| flags | until ready, s | CPU, s |
|---|---|---|
| a large host's | 10.4 | 13.7 |
| only the first compiler | 6.6 | 7.4 |
| the same, with an untouched heap that begins at 64 MB | 5.1 | 6.1 |
| only the first compiler, an untouched heap, and G1 | 5.5 | 5.9 |

We took the first compiler and the untouched heap. We kept the heap's sizes and the collector, by which a node judges its memory.
Set 2 above had tried the first compiler with mixed results, but before there was a rehearsal. More cores for the tests would only have hidden what a user of such a host meets.

## The load's compilers

In the run that failed, the host had withheld 35% of each core. A real-time loop that takes 7 ms in every 20 on both cores repeats that failure closely: 7 answers a second, and buyers who give up.
Nine JVMs share those cores. In the sale's ten seconds their second compilers took a quarter of all CPU, and their first an eighth. The rehearsals had managed 0 to 479 requests each.
With only the nodes changed, the load's second compilers still took 22%. So we gave the load only the first too (38522c18). **That was undone:** an independent review found that it changed no node, and so only eased the test. Today's flags are those of the second row, with untouched heaps, and with the coordinator and the launcher changed too.

These are the slowest buyer's waits, in seconds, for every run. Buyers give up after 30. The machine's other cores were busy.

| part of the cores taken | 0 | 20% | 35% | 50% | 57% | 65% |
|---|---|---|---|---|---|---|
| 01fc2879 | 12 | 28 | gave up | | | |
| the first compiler in the nodes | | | 28 | 28, and [8 wrong](#what-is-left) | | |
| in every process | 1.2 | | 7.4 | 29 | | gave up |
| in all but the benchmark's first, with untouched heaps | | | | 22 | 22 | |
| in every process, with untouched heaps | | | 5.9; 14 | 19; gave up | | |
| the same, with a quarter of the nodes' thresholds for compiling, and small first heaps | | | | gave up; 19 | | |
| the first compiler, untouched heaps, and the serial collector in the nodes | | | | 10; 20 | 25 | gave up |

### What is left

With half of two cores the sale can still fail. A show that sheds then answers several times fewer than once it has stopped, but runs with no refusal were nearly as far behind, so we left admission alone.
Once, eight holds of two seconds, from its first second, expired before the provider had read their charges. [That was the provider's own delay](bugs/a-cold-sale-charged-too-late.md).

No script shows it at will. With 24 busy loops on its two cores from the sale's opening, buyers waited up to 22.5 s and none gave up. With 48, the run had not ended after five minutes.
