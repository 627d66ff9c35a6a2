# A cold cluster on two cores

**Decision.** `holdfast cluster` rehearses for 2 s even with under two cores for each node. It used not to rehearse there at all.

## The problem

`BenchIT`'s sale with four faults left 361 buyers unanswered at 96563515. It has two cores for three nodes, the coordinator and the load, and every job of that CI run took about half as long again as usual.
The show answered two requests a second, of 370, for its first ten seconds. The nodes' CPU went evenly to their compilers, loops, HTTP and turns, so we read that as code which was not yet compiled.

## Options

Two runs each of that sale, on two cores each of a busy machine. The first two sets lack the wiped follower. Compare rows only within a set.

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
| 3 | **a rehearsal of 2 s** | 0; 0 | 11; 13 | 239; 208 |
| 3 | of 4 s | 0; 0 | 13; 17 | 164; 90 |
| 3 | of 7 s | 0; 0 | 14; 17 | 131; 98 |

Our wrong guess was that one of the newest changes had broken it: the older commit fails as well. It left fewer unanswered, though, so the rationing may make such a backlog worse.

The short rehearsal answers no request there, and only starts and stops its scratch cluster. It delays the start by 20 s on two cores. The test is unchanged.
