# Faults at the full rate

[Failing at peak](failing-at-peak.md) had figures mostly at half the sale's rate. This entry has the causes that were found, and the cures that were tried. **At the full rate [no row is met](#the-table), and the sale could collapse.** That has [its own entry](a-crowd-that-comes-back.md).
The late holds probably came from [one thread that stalls](one-thread-that-stalls.md#the-cure).
Waits are those of buyers at the nodes that were not struck. A second's p99 is rounded up to 10, 15, 20, 30, 50, 70, 100 ms and so on.
Unless a run is called whole, it had three or four nodes and their load on ten cores of a crowded machine, and **was not audited**: answers were checked only as they came.

## Seconds of waiting after a paused owner woke

**Wrong guess: that this was only a misreading.** The line that the benchmark prints each second counts a request when it is *answered*, so it shows 2 s for each attempt that a buyer spent at the paused node.
At 6,000 holds a second that was all: two seconds after the waking the p99 was 13 and 7 ms. But at the full rate [the waits grow from the waking on](#the-table), which [a later entry](a-crowd-that-comes-back.md) takes up.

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

## The table

Two whole sales at 94865ee6, on 32 cores. The first had four faults in 128 s, and was audited. Its p99 was 11 to 88 ms before any fault, and the host withheld half a core. The second had six in a drawn order (`--shuffle 1`), and our time limit ended its audit,
so it has only the p99 of all buyers. No row has the three runs that it should. Each gives the worse run.

| fault | longest stall, ms | p99 | |
|---|---|---|---|
| `kill -9` of the owner | 667 | 837 ms, and 50 after 4 s. **From 13 s after the kill, while that node restarted, 32 s until the end** | 2.3 million 429s. In the drawn order: 285 ms, 18 after 3 s, and up to 2.3 s during the restart |
| the owner paused for 15 s | not known | **From its waking it rose by about a second each second, and stayed at 32 s** | from the drawn order |
| a follower killed | 199 | 358 ms, and up to 500 while it restarted | no attempt failed at the other nodes. Full strength after 25 s |
| a follower paused | 138, in the collapse | in the drawn order, 0.5 to 1.4 s for six seconds after it woke | |
| a follower wiped, 100 s into the sale | 66, in the collapse | not known | full strength after 33 s. The collapse may have left the show short of 2 million holds |
| a rolling restart | 39 | up to 249 ms | no request failed. One earlier run, with only the notice of a stop, and three of its five stops under load. In the drawn order it fell in the collapse |
| all in a drawn order | not known | 32 s, from the third fault on | |

**The collapse was [diagnosed later](a-crowd-that-comes-back.md), and the guesses here were wrong.** In the first run 618,177 buyers were never answered, and the p99 from hold to charge was 110 s. Both times it began as the old owner came back. We have no profile of it, and do not know whether it is new.
A run at d8d7fdef, with a tenth of the watchers, also rose to 3 s as its old owner's restart ended, and stopped there. No run at half the rate or less collapsed.
We would look first at the backlog of calls together with admitting a crowd no faster than its calls go out, then at the compilers' lower priority, and at the longer rehearsal.

**The audit counted 25 wrong answers.** We kept only the first two. Both were paid holds that were still held 2.2 s after their time, with no cause of doubt that the audit could see. By their versions they were made at about the follower's kill, long before the collapse.

    ./holdfast bench sale --duration 128s --at 8s:kill-follower:3s --at 40s:kill-owner:3s \
      --at 72s:pause-follower:15s --at 100s:wipe-follower:1s

## The collapse is older, and needs a slow host

`bench sale --duration 45s --at 8s:kill-owner:3s`, two commits in turn on the slower host:

| | core-seconds withheld | p99, s | unanswered | late expiries |
|---|---|---|---|---|
| 8b8562b0 | 10; 24; not known | 5.2; 13; 20 in its last second | 0; 0; not known | 0; 0; not audited |
| 8e24a054 | 504; 319; 183 | 32; 32; 23 | 238,680; 87,711; 361 | 0; 14; 3 |

Two of the newer runs were behind before the kill. In the other four the waits grew from 12 s after it, as the old owner restarted. The steal differs too much to compare the commits.
Nodes logged stalls as causes of doubt, but we did not match those to the late holds, which are **not diagnosed.**

On the faster host, 8e24a054 passed the sale with four faults: every answer was right, nobody got 429, and the longest stall was 393 ms. Its sales without faults were right too, and granted in full:

| | p99, ms | worst second | hold to charge, p99 | cores | core-seconds withheld |
|---|---|---|---|---|---|
| the default sale | 22; 21; 7.7 | 50; 54; 65 | 54; 45; 27 | 11.7; 11.2; 10.8 | 76; 51; 9 |
| ten minutes | 28 | 189 | 1,638 | 13.0 | 323 |

The long sale's longest stall was 97 ms. Each node's anonymous memory grew from 0.6 GB to 1.2, and still by some 40 MB a minute at the end.
