# One rule for overload and memory

**Decision.** New work is admitted only while its object is within its share of memory (`Budget`) and of time (`CoDel`). Work that finishes admitted work is never refused, and waits only for memory that drains by itself. Every refusal has a reason.

## The problem

Each incident had left a limiter of its own, with its own constants, and a 429 did not say which had spoken. So an entry node could not tell a crowd from a full disk.

| before | now |
|---|---|
| a bound for each object; the node's second half kept for "modest" objects; a flag for a full gate | an object's share of a `Budget` |
| `Quota`, for gates and for busy objects | a shard's share of a `Budget` |
| a count of large results on their way to the loop, which paused workers | the worker charges its batch as it seals it |
| `HeldBodies`, with large and modest bodies counted apart | a `Budget` for each handler, inside the `Bulkhead` |
| the mailbox's forecast, `Backlog` and `Tide` | `CoDel` |

`LoadQueue`, `OverdueTurns` and the bulkhead's count of threads stay. They bound loads and threads, whose size is not known beforehand.

## Memory

A holder may take no more than it leaves free. That alone gives what the "modest" rule was for: large requests stop while there is still room for one of their size, so small ones fit.
A shard stands for many objects, and may take three times what it leaves, as it could before.

**We wanted one pool, and needed three.** If requests in mailboxes and results at gates share one, a timer that waits for room may wait for requests that are behind it. Telling the two apart at each level
is as much code as two pools. And if objects that cannot be evicted were in it, a hot show's cache would count against its own requests.

## Time

| version | result |
|---|---|
| 3615063's: the queue, gate included, is above 50 ms of work or 1,024 requests **at every batch** for a second | With 960 connections and three times the capacity for 12 s, it refused nobody. Buyers waited 16 s at the median, in the generator, and the backlog outlived the run. |
| **the mean** that arrivals find, without the gate, is above 50 ms of work, or above both 256 requests and 10 ms, for four quarters of a second | With 3,200 connections it began to refuse in the surge's second second. |

The two runs differ in their connections, and 960 could never have filled a queue of 1,024. But [the earlier entry](overload.md#a-crowd-that-stays-outside) had already found that the owner sees only a sixth to a half of a crowd's wait, and that its queue runs dry between waves.
We had ported the simpler rule without reading that. CoDel's minimum is right for a queue whose sender is open-loop, and a pool of connections is not.

**A short queue does not starve the worker.** We feared that 256 was too few, and switched between it and 1,024 every two seconds within one surge. The worker was 77 to 94% busy with the first, and 80 to 96% with the second.
In another run, three nodes on six cores were offered 54,000 holds a second. They answered 17,100 in the second before they shed, and 13,500 to 27,200 in each after, with a mean of 19,000.
Their capacity moved too much within the run to say whether that is 90% of it. The other shows' p99 was 119 ms as shedding began and then 26 to 69, against 10 to 46 just before. That misses the goal of 20, on cores that were full. The generator could not deliver the whole surge through its connections either, so its own backlog outlasted the run.

A simulated story found the other gap. After several brief tenures every turn first waits for its accusation to be durable. We had counted only the worker's time, so the queue looked short, and 897 of 1,000 reads ran out of time. That wait now counts as work.

**Refusing is not free.** Three cold nodes on ten cores fell behind a sale of 5,000 for its first ten seconds. The second version refused 27,000 and 40,000 requests in two runs, and a refused buyer goes to the back:
the seconds' medians were mostly 0.1 to 0.6 s, and their p99s reached 2 and 6 s. So we brought back one thing from `Backlog`, which we had dropped as a needless clause: a short wait counts for less,
and 10 ms must stand for five seconds. That spares a start that is only a little slow. It would not have spared these two, whose waits were over 50 ms.
