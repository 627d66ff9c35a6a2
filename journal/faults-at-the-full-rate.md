# Faults at the full rate

[Failing at peak](failing-at-peak.md) had figures mostly at half the sale's rate. This entry has the causes of its misses, and the cures that were tried.
Waits are those of buyers at the nodes that were not struck. A second's p99 is rounded up to 10, 15, 20, 30, 50, 70, 100 ms and so on.
Unless a run is called whole, it had three or four nodes and their load on ten cores of a crowded machine, and **was not audited**: answers were checked only as they came.

## Seconds of waiting after a paused owner woke

That was our misreading. The line that the benchmark prints each second counts a request when it is *answered*. A buyer whose attempts went to the paused node two or three times has waited 2 s for each,
and all such buyers are answered as it wakes. Filed by when they were due, the waits of everybody were back at 13 and 7 ms two seconds after the waking, in two runs at 6,000 holds a second. The original runs are lost, so we cannot show that they had no other cause.

## A new owner

One profile of a kill at 20,000 a second, on 20 cores that were already behind:

| ms after the kill | |
|---|---|
| 14 | the claim |
| 49 | the shard is served |
| 50 to 98 | the show loads its seats |
| 101 to 140 | it reads back its inherited calls |
| 149 | the first hold runs |

**The calls went first by mistake.** Their lane called a backlog due whenever it was asked, so it passed every request, outside the even sharing of the object's time. It now counts as due from when it became readable. A test counts the rows that are read before the first request. The gain, 40 ms at most, was not timed by itself.

**Cold state is the smaller part.** In the next 1.5 s the show's thread worked 770 ms. Of those, 68 went to request keys that the filter could not yet rule out, and some 80 to holds that were not in memory. Dialling was a third of the calls' threads.
So we did not build a follower that keeps the object loaded. It could save the 48 ms and that fifth, and would cost each follower the commit of every row.

**The compiler is the larger part.** C2 took four cores, and over one for ten seconds. Each fault takes branches that no compiled code has seen, and on every node, not only the new owner.

| branches newly taken, within 3 or 4 s | before | with a rehearsed takeover of a large object, a backlog of calls and a pause (e2ff71a0) |
|---|---|---|
| the new owner, after a pause | 27 | 20 |
| the new owner, after a kill | 27 | 35 |
| each node, when the paused one wakes | 55, 42, 15 | 45, 33, 22 |

That gained nothing, and was not kept. The branches are in Netty's full sockets, the retained log, type switches and the tables, and no script reaches them all.

## A node that restarts

It takes five or six cores for its rehearsal. Giving those threads a nice value of 13 and no short slices (fdcae8a2) brought the others' worst seconds from 246 and 259 ms to 123 and 70, in one run each.

**But a rehearsal beside a sale gets little done:** 6,000 to 8,000 requests in its 7 s, against 36,000 to 70,000 once the load had ended. In one whole rolling restart with those two commits there were 77,000 refusals and a p99 of 1 s.
We take that for a handover to such a node, but did not trace it. Without them there was none, and the worst second had 249 ms.

## A node that wakes

After 15 s, at 9,000 a second and under a profiler, the others' p99 was 450 ms for two seconds. The ten cores were full, and C2 had three of them. Sending the missed entries took about a tenth of the owner's loop, so we did not pace that further.

**Wrong guess: that the woken node's buyers queue ahead of everybody.** For three seconds after a standstill, e9b3decb lets a node have only 128 attempts with a shard.
In one run with pauses of 5 s, in turn with and without it, the worst second after waking had 70, 85 and 70 ms with it, and 50, 85 and 58 without. It was not kept. The run's first waking, without it, had 264.

## Re-seeding

A show of 1.9 million holds, at 30,000 a second without payments, was at full strength 12 s after repair began. The p99 went from 7 ms to 86, 75 and 50, was 8 to 23 during the large copy, and 39 at its end.
So the worst was not the large shard, but the 45 small ones. Each hurried a drain of the store at both ends, and a flush. The log's thread got half as much done, and compactions ran for 15 s.

In a store that fills at over a megabyte a second, a hurried generation now lasts at least 250 ms, so snapshots share drains (`WriteBack`). With 600,000 holds, on a noisy machine:

| | p99 in the six seconds of repair, ms | full strength, s after the loss |
|---|---|---|
| without | 96, 30, 69, 70, 50, 70 | 10.6 |
| with, straight afterwards | 69, 45, 30, 30, 43, 20 | 10.6 |
| with, earlier | 30, 15, 15, 15, 10, 30 | 11.1 |

That is weak evidence. The second cure is that [a follower sends the snapshot](a-follower-sends-the-snapshot.md), which all three runs had.

## A node that stops

A drain closed every connection that had been idle for a quarter of a second, at its first tick. A client's pool turns to just those as its busy ones are ended, so requests crossed the close. We found that by reading.
Idle connections now get a second's notice. Two whole, audited sales then lost no request, each with three stops under load. Their longest stalls were 39 and 65 ms.

## A paused owner's connections

**This is not cured.** The paused node keeps two thirds of the connections that the provider allows. At 6,000 a second, with the cap scaled to match, the p99 from hold to charge was 41 to 51 s for the holds of a 15 s pause's first nine seconds.
[Spreading the calls over the nodes](call-transport.md#by-the-owner-or-spread-over-other-nodes) and HTTP/2 remain the only cures. A helper process that closes a frozen node's sockets would do nothing for a frozen machine, so we did not build one.

## The benchmark's own end

It killed a node's memory keeper before the node, and then waited ten seconds for a process that nobody would reap. That was 35 s of a run with three nodes.
