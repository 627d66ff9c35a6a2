# Old reports, staged again

## The problem

Several reports of expired or late holds had only a likely cause, since their runs had kept too little. We staged each on three or four real nodes, which shared four busy cores with their judges.
That can show a mechanism, and whether it is gone. It cannot show what happened in the first runs. Each row is one run, and the scripts are not in this repository.

## Approvals that came just in time

The provider wrote each approval up to 350 ms before its hold's time. A record of its packets gave the kernel's time at which each could first be read, and nftables dropped some of them.

| | arrived in time | of those, expired | written in time, but came late, within 300 ms | of those, expired |
|---|---|---|---|---|
| 0.1.0, 5% of packets lost | 16,969 | 0 | 588 | **396** |
| now, the same | 12,091 | 0 | 409 | 0 |
| now, HTTP/2, 2% lost, starved nodes that refused 96% of the holds | 3,733 | 0 | 89 | 0 |
| now, none lost, starved nodes that refused 98% | 3,602 | 0 | 0 | |

So no timer passed an approval that had arrived. One lost packet gives [the fleet's picture](an-approval-in-the-network.md) at 0.1.0, and no longer does.
Of 29 approvals that took over 300 ms in the second run, three expired. The contract excepts those, since they cannot be told from silence.
The last row is the flood whose judge [blamed attempts that had timed out](bugs/starved-judges-blamed-the-nodes.md).

## A clock that is stepped forward

The same sale had 29 steps of 50 ms to 162 s, on all nodes. To a judge with a steady clock, 38 holds expired after a timely 200, [as first reported](carrying-the-sale.md#open-questions).
By the owner's clock, which is the contract's, none expired early, and none of 10,562 whose approval had arrived in time. Nor did any whose attempt was under way at a step of 300 ms or more before its time.

By reading, smaller steps shorten the 300 ms for which a timer waits for an answer in transit. We left that: to wait longer would make the hold over a second late by its owner's clock.

## Attempts after their deadlines

`features/check.py --seed 91002 --seconds 120` ran beside another cluster, so that its bank fell up to 2.5 s behind. Judged by when the bank handled them, 31 of 4,754 attempts were over a second late. By the kernel's times in the same record, none was.

## Two reports that were only titles

| staging | 2a26d29 | now |
|---|---|---|
| [A provider with 40 connections refuses refunds slowly](bugs/approved-holds-expired-behind-refused-refunds.md), and the owner is killed | approved holds expired, in 3 kills | none of 22,765 did, in 14 kills of two runs |
| [The Java client's first map](bugs/the-jdk-lost-part-of-a-first-view.md) of 44 kB, from a real node | 8 of 1,000 did not come within 10 s | all came, and were the same |
| The same, with the JDK's selector thread held up | none of 60 came | all came, and were the same |

That show did not change, so no later message could make up a map's lost bytes, and none came corrupt.

## Late holds

Two collapsed sales, whose p99 was over 30 s, had no wrong answer. One had [the four faults](faults-at-the-full-rate.md) of the report. The other had HTTP/2, 16% of its holds abandoned, and a killed owner. The 26 complaints that were not kept stay unexplained.

An outside record then took the settings that had broken the first engine: a provider with HTTP/2 over TLS, slow and cut answers, clock jumps, a stalled disk and a kill of all nodes. None of 5,709 timely answers was passed, and no hold expired early.
**Its judge failed it for 11 late holds,** for which it saw no cause of doubt. All were then paid or declined.

| holds | what the record and the logs show |
|---|---|
| 3 | The 200 had begun, and [the node cut it off](bugs/unfinished-responses-were-doubted-too-soon.md). That judge counts only the provider's own cuts. |
| 1 | The owner logged a jump of its clock during an attempt. The provider read that attempt 0.55 s later, and the judge allows 0.5. |
| 7 | The node reset their streams, though no response had begun. It does that only if its thread for calls has stalled, and the connection has not been seen to drain since. That node's attempts had two gaps of over 300 ms just before. |

Two more records, over plain HTTP/2 and HTTP/1.1, had the cores to themselves, steady clocks and no slow answers. They broke no promise.
An independent run of 24 nodes on four cores had one late hold. Its show answered nothing for 660 ms, and the owner logged a stall just then.

The rule that made those seven late [is gone](bugs/one-stalled-thread-made-holds-late.md).

## Overloaded sales with young timers

[A prototype of the ring](rows-that-die-young.md) had failed an overloaded audit with seven wrong answers, and older sales had shown late holds. So we overloaded ad0177ae, which has the ring.
`bench sale --rate 9000 --watchers 500 --duration 30s --nodes 3` shared four cores with its load, and granted about a quarter of that rate. The second run also had `--at 12s:kill-owner`.

| run | facts audited | unanswered | wrong |
|---|---|---|---|
| calm | 1,135,907 | 82,452 | 0 |
| with the kill | 861,622 | 165,888 | 0 |

That does not explain the old reports. A turn that read its clock before a slow load could have caused late holds, and had been mended by then. No upgrade under load was tried.
