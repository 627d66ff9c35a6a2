# The figures of 0.1.0

Every figure is from [`./holdfast bench`](../bench/README.md), which is open loop and checks every answer. Times are in milliseconds.
Unless another is named, the commit is 96a716f5, and one virtual machine with 32 EPYC cores ran the nodes and the load. [Timing the release](timing-the-release.md) has the other runs, and [the manual](../docs/performance.md) those of later code.

The fixes since 0.1.0 [cost the sale](what-the-fixes-since-0.1.0-cost.md) up to a core, and [slow its first seconds](bugs/quiet-objects-shut-a-busy-one.md#what-is-left). On a shared host, three runs of d131ed73 granted every hold at a p99 of 59 to 301, against 41 to 434. Two had thousands of 429s.

## The sale

**On a quiet host Holdfast grants the whole sale at a p99 of 8 to 12. On one that withheld ten of its cores, the sale collapsed.** No answer was wrong in either case.

    ./holdfast bench sale

Three sales alternated with three of the roofline, a bare Java program that serves the same sale with no takeover, store or general API. Holdfast's began from idle and lasted 60 s. The roofline's were warmed, and lasted 30 s.

| 20,000 holds a second, 50,000 watchers | goal | Holdfast, quiet host | starved host | roofline, quiet host | starved host |
|---|---|---|---|---|---|
| cores that the host withheld | | 0; 0 | 10 | 0; 0 | 10 |
| granted | all | all | 90% in time; 2,756 requests given up | all | all |
| buyers' p50 | | 2.2; 2.2 | 2,212 | 1.4; 1.4 | 8.9 |
| buyers' p99 | 10 | **11.6**; 8.1 | 22,413 | 5.6; 4.3 | 45 |
| the worst second's p99 | 150 | 44; 34 | 31,850 | 94; 23 | 108 |
| the gate's p99, at most | 10 | 4; 4 | 100 | | |
| hold to charge, p99 | 250 | 103; 60 | 21,496 | 178; 129 | 301 |
| hold to watcher, p99 | 600 | 541; 541 | 21,758 | 514; 514 | 522 |
| servers' cores | 12 | **12.6; 12.7** | 12.2 | 7.8; 7.7 | 6.8 |

The goals for the highest rate, for bursts and for a hold's cost were [missed when last measured](figures-of-earlier-builds.md).

## The fleet

**This code has not run on a fleet.** [A build from before 0.1.0](figures-of-earlier-builds.md#the-fleet) granted a whole unannounced sale among 30 hosts. Its p99 settled under 100 with four cores each, and over 250 with two.

## Failures at the full rate

    ./holdfast bench sale --duration 45s --at 8s:kill-owner:3s

Each of three runs granted every hold, with every answer right.

| the owner is killed, and returns after 3 s | three runs |
|---|---|
| longest time with no answer | 106; 112; 248 |
| buyers' p99 | 171; 193; 696 |
| the worst second's p99 | 383; 352; 1,245 |
| 429s that buyers had to retry | 0; 0; 27,189 |
| until the p99 is within 10 again | 28 s; 27 s; not within the run |
| core-seconds that the host withheld | 1; 0; 21 |

No [fault of a node](faults-at-the-full-rate.md#the-table) and no [overload](overload-at-the-full-rate.md) meets all its goals. **The sale can fall far behind on a host with no CPU to spare, or when the provider comes back.**

## Plain holds

    bench/peers/compare                 # and with --rate 80000
    SYSTEMS=holdfast bench/peers/compare --checkout ../older

[The peers](../bench/peers/README.md) keep their state in memory and take no snapshots. Systems ran in turn, and every answer was right.

| offered a second | | p99 | servers' cores | core-seconds withheld |
|---|---|---|---|---|
| 20,000 | Holdfast | 13.3; 3.4; 3.3 | 3.5; 4.1; 4.0 | 21; 0; 0 |
| | Aeron Cluster | 3.8; 3.2; 3.9 | 10.9; 10.9; 11.0 | 1; 0; 0 |
| | Apache Ratis | 14.8; 16.3; 13.2 | 6.5; 6.5; 6.5 | 0; 0; 0 |
| 80,000 | Holdfast, at 3482f6d7 with the same servers | 43; 93; 34 | 8.6; 8.6; 8.9 | 3; 0; 2 |
| | Aeron Cluster | 63; 9.9; 13.5 | 9.0; 10.9; 9.8 | 83; 31; 50 |
| | Apache Ratis | 18.3; 15.7; 16.3 | 8.3; 8.5; 8.7 | 2; 0; 2 |

<img src="curves/plain-holds-at-0.1.0.svg" width="760" alt="The p99 and the cores of the table above, with a dot for each run">

The goal at 20,000 was a lower p99 than Aeron's, on a third of its CPU. Holdfast has the same, on 37%.
**Both peers [go higher](figures-of-earlier-builds.md#plain-holds):** Ratis to 100,000 a second, and Aeron to 200,000.

TLS under load was last measured on [the first engine](the-first-engines-figures.md), as was [the advice on sizing](the-first-engines-figures.md#sizing).
[A few kinds of lone request](what-was-not-tuned-for.md) were slower than at 2a26d29 when last timed.
