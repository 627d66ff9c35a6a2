# The first engine's figures

All that was measured up to 2a26d29, before [the object engine](the-object-engine.md) was replaced, as it was written then. [performance.md](../docs/performance.md) has the present figures.

Every figure is from [`./holdfast bench`](../bench/README.md), which is open loop and checks every answer. Times are in
milliseconds. Where there are several runs, all are listed, and the worst is in bold. Many goals are not met, and this page says which.

## The sale

**Holdfast does not yet carry the main job.** Under [`bench sale`](../bench/README.md#the-sale), which sends all of the contract's traffic from an idle start, it collapses within seconds.
It then grants about half of the 20,000 holds a second, and buyers wait until they give up. No saved write was lost in any run.

    ./holdfast bench sale --checkout DIR

One generator, that of fbddcd1, drove both `baseline` (5749873) and fbddcd1, in turn. A virtual machine with 32 EPYC cores ran the five nodes, the coordinator and the load.
Buyers give up after 30 s, so a wait of 30,000 to 32,000 means "never".

| 60 s, three runs each | goal | `baseline` | fbddcd1 |
|---|---|---|---|
| buyers' p50 | | **30,278**; 28,574; 28,705 | **14,287**; 14,221; 14,287 |
| buyers' p99 | 10 | 31,457; **31,850**; 31,850 | 31,982; 31,982; 31,982 |
| buyers' p99.9 | 25 | 32,113; 32,113; 32,113 | 32,113; 32,113; 32,113 |
| the worst second's p99 | 50 | 32,113; 32,113; 32,113 | 31,982; **32,113**; 32,113 |
| holds granted a second | 20,000 | **5,370**; 6,682; 6,468 | 11,096; 11,126; **10,754** |
| requests given up, of 1.7 million | 0 | **779,715**; 667,816; 681,875 | 280,614; 273,098; **284,060** |
| 429s, in millions | 0 | 6.5; 6.7; **7.3** | 9.0; 9.0; **9.9** |
| wrong answers | 0 | 163; **197**; 191 | 0; 0; 0 |
| the other shows' p99 | 10 | **1,425**; 582; 236 | 169; **216**; 193 |
| the generator's own lag, p99 | 1 | **2.58**; 1.74; 1.76 | 1.91; **2.00**; 1.94 |
| steal, in core-seconds | | 77; 46; 30 | 19; 19; 19 |

All of `baseline`'s wrong answers are double clicks whose halves got different answers, since it did not keep a refusal under its key.

### Capacity

    ./holdfast bench sale --find-capacity --checkout DIR

| three searches each, in turn | goal | `baseline` | fbddcd1 |
|---|---|---|---|
| the highest rate with a p99 within 10 ms for 60 s, as a multiple of 20,000 | 3 | under 0.125 in all three | 0.19; 0.35; **under 0.125** |
| the p99 at that rate | | | 7.46; 9.34; none passed |
| core-seconds that the machine waited for its host, in the whole search | | 110; 15; 2 | 76; 20; 239 |

The host decides much of this figure: the search that found no rate at all ran while the host withheld the most. It is also far below the rate at which the show collapses, since a few slow seconds
from an idle start are enough to put the p99 over 10 ms. Every trial used HTTP/1.1.

### Through a killed and a paused owner

    ./holdfast bench sale --duration 75s --at 10s:kill-owner --at 45s:pause-owner --overlap

One run each, and each node was away for 15 s. At the full rate both had collapsed before the first fault, so the 429s are mostly not the faults' doing.

| | `baseline` | fbddcd1 | fbddcd1 at `--rate 5000` |
|---|---|---|---|
| buyers' p50, and p99 | 30,278 and 31,850 | 19,005 and 31,982 | 2.61 and 2,146 |
| the kill: longest stall | 502 | 333 | 238 |
| p99 back within 10 | never | never | never for five seconds in a row |
| 429s until the pause | 3,399,378 | 3,733,397 | 0 |
| at full strength after, in seconds | 107 | 34 | 27 |
| the pause: longest stall | 3,630 | 3,658 | 693 |
| p99 back within 10 | never | never | never for five seconds in a row |
| 429s until the end | 3,491,351 | 4,024,322 | 0 |
| at full strength after, in seconds | 72 | 20 | 16 |
| requests given up, and wrong answers | 1,039,172 and 166 | 578,801 and 0 | 0 and 0 |

### On five seeds that were never run before

    ./holdfast bench sale --duration 30s --vary SEED

One run each, of fbddcd1. Every seed asks for 22,000 holds a second, and decides how many of them can be granted. Every answer was right.

| seed | what stands out | granted a second, of those meant | p50 | p99 | p99.9 | worst second | 429s | own lag | steal |
|---|---|---|---|---|---|---|---|---|---|
| 7301 | many tickets, bursts | 12,593 of 15,494 | 120 | 12,976 | 16,122 | 16,712 | 2,371,062 | 1.54 | 20 |
| 7302 | few tickets and pages, bursts | 16,557 of 16,862 | 6.53 | 118 | 219 | 241 | 0 | 0.82 | 11 |
| 7303 | mostly refused, 6,200 reads a second | 5,441 of 5,434 | 4.42 | 255 | 387 | 426 | 0 | 1.21 | 18 |
| 7304 | nine in ten name an account | 11,761 of 15,272 | 3,621 | 20,578 | 27,132 | 25,297 | 4,523,235 | 1.50 | 2 |
| 7305 | a slow provider, large pages | 7,379 of 7,377 | 3.70 | 139 | 200 | 211 | 0 | 0.75 | 16 |

Seed 7304 also gave up 131 requests. The two that collapsed are the two with the most tickets. These seeds are now used, so the next report needs others.

### At a rate that it keeps up with

    ./holdfast bench sale --rate 8000 --duration 15s --checkout DIR
    ./holdfast bench rush --duration 8s --checkout DIR

These runs show what it cost to keep refusals, store schemas, guard authors' code and bound strangers, which all came between the two commits.

| three runs each, in turn | 7a7a7a1 | fbddcd1 |
|---|---|---|
| `sale` at 8,000: buyers' p50 | 2.48; 2.40; **2.53** | 2.46; **3.23**; 2.24 |
| buyers' p99 | 29.8; 27.5; **34.0** | 16.0; **18.2**; 16.3 |
| buyers' p99.9 | 43.5; **71.7**; 55.6 | **123**; 27.0; 37.9 |
| servers' cores | **15.3**; 14.8; 15.1 | 15.8; **16.0**; 15.3 |
| wrong answers | **101**; 98; 99 | 0; 0; 0 |
| the generator's own lag, p99 | 0.40; 0.40; **0.50** | 0.50; **0.82**; 0.35 |
| `rush`: buyers' p50 | 1.34; **1.44**; 1.37 | 1.54; **1.59**; 1.51 |
| buyers' p99 | 5.38; 4.93; **5.44** | 5.18; **5.92**; 5.22 |

A rush is mostly refusals, and each now waits for a sync, which probably explains its slower median. We have not traced why the sale's p99 improved.

## The on-sale, on one machine

**The rest of this page is about lighter workloads,** to which the runtime was tuned. `bench onsale` asks for single seats, names no account, reads nothing, ramps up gently and calls its provider over HTTP/2.

One virtual machine with 32 cores ran the five nodes, the coordinator, the buyers, the provider and the watchers, and nothing else. Every answer
was right in every run. There are two such machines. **The EPYC** is the slower, and its host at times withholds CPU: *steal* is the core-seconds withheld
during a run. Its floor (`./holdfast bench floor`: one round trip and one sync) has a p50 of 0.21 to 0.24, and a p99 of 0.40 to 0.49. **The Xeon** shows no steal.
[`curves/draw.py`](curves/draw.py) draws the charts.

Each commit is loaded by its own benchmark, and that has become cheaper too. So a part of each gain over `baseline` is the benchmark's.

### The last commit, beside `baseline`

    ./holdfast bench onsale --duration 300s
    ./holdfast bench rush --duration 15s
    ./holdfast bench fleet --duration 20s

On the Xeon, `baseline` and d4d1ba8 ran in turn. `baseline`'s on-sale lasted only 20 s. **This machine is much kinder than the EPYC**, to `baseline` too,
so set these beside each other, and not beside the next section's. d4d1ba8 has not run on the EPYC.

| | goal | `baseline` | d4d1ba8 | |
|---|---|---|---|---|
| `onsale`: buyers' p50 | | 3.79; **6.40**; 5.89 | **1.38**; 1.37; 1.38 | |
| buyers' p99 | 10 | 21.8; 35.8; **51.5** | 2.93; 3.01; **3.10** | met |
| buyers' p99.9 | 25 | 31.2; 44.5; **86.5** | 6.11; 6.08; **25.3** | missed in one |
| seconds with a p99 over 10 | | all | 3; 3; **9** | |
| the worst second's p99 | | 31; 45; **89** | 48; 46; **139** | |
| gate wait p99, at most | 3 | 4; **7.5**; 7.5 | 2; 2; 2 | met |
| hold to charge, p99 | 25 | 21.6; 35.6; **51.2** | 3.42; 3.49; **3.57** | met |
| hold to watcher, p99 | 250 | 164; 172; **174** | 232; 232; 232 | met, but slower |
| largest node, MB | 2,048 with no watchers | 2,696; **2,703**; 2,620 | 1,889; 1,951; **1,958** | met, with them |
| servers' cores | | 15.5; **16.3**; 16.2 | 10.6; **11.1**; 10.8 | |
| `rush`: buyers' p99 | 10 | **453**; 352; 422 | 1.89; **1.90**; 1.79 | met |
| `fleet`: buyers' p99 | | 1.78; 1.84; **1.88** | **1.73**; 1.72; 1.54 | |
| its hold to charge, p99 | | 1.68; 1.78; **1.85** | 2.61; **2.64**; 2.54 | slower |

d4d1ba8 had no 429. In the third on-sale the show once gave no answer for 120 ms, which we have not traced.

### Five minutes at peak

    ./holdfast bench onsale --duration 300s

On the EPYC, `baseline` and f5e00cf ran in turn. `baseline` ran for only 30 s, since it only falls further behind. Steal includes the `rush` and `fleet` below.

| | goal | `baseline` | f5e00cf | |
|---|---|---|---|---|
| buyers' p50 | | 7,569; 5,931; **10,486** | 2.22; **2.48**; 2.14 | |
| buyers' p99 | 10 | 8,978; 7,406; **14,877** | 22.1; 18.2; **32.6** | missed |
| the median second's p99 | | | 7; 8; 6 | |
| seconds with a p99 over 10 | | all | 45; 89; 55 | |
| buyers' p99.9 | 25 | 9,044; 7,471; **15,008** | **317**; 158; 274 | missed |
| gate wait p99, at most | 3 | 50; 10; 50 | 4; **7.5**; 5 | missed |
| hold to charge, p99 | 25 | 8,978; 7,406; **14,877** | 21.9; 17.0; **32.0** | missed in one |
| hold to watcher, p99 | 250 | 36,962; 41,419; **49,283** | 238; 238; **239** | met |
| 429s | no backlog | 136,498; 214,914; **233,820** | 0; 0; 0 | met |
| largest node, MB | 2,048 with no watchers | 2,821; 2,838; **2,844** | **1,993**; 1,910; 1,932 | met, with them |
| servers' cores | | **18.6**; 17.0; 16.6 | 14.3; **14.8**; 14.0 | |
| steal | | 32; 19; 199 | 69; 326; 77 | |

![The buyers' p99 in each second of five minutes, beside baseline's](curves/onsale.svg)

An ordinary second now meets the goal; at a4f49f5 it had 11 or 12. **But the worst seconds are worse than they were then**: up to 442, against 190, and the p99.9 was 57 to 129, with a steal of 5 to 33.
They are the hot show's alone, as the other shows' p99 was 6.9 to 8.5. The bottleneck is the owner's two threads: the turns take 55% of a core and the loop 78%, and
[a virtual core can drop to half speed](beside-the-hot-turn.md). We think that the host was busier in these runs, but cannot rule out the code.
Ten minutes later, with a steal of 2 to 8, runs of 42 s in turn with an earlier commit had no such second:

| | buyers' p99 | p99.9 | worst second's p99 | gate p99 | servers' cores |
|---|---|---|---|---|---|
| 16e3769 | 9.41; **9.47**; 9.02 | 13.8; **19.1**; 13.0 | 14.8; **34.6**; 13.1 | 4; 4; 4 | 12.1; 12.0; **12.4** |
| f5e00cf | 6.18; 6.37; **6.85** | **13.1**; 10.6; 10.4 | **33.0**; 11.6; 10.8 | 3; 3; **4** | 13.3; 13.1; **13.8** |

### Twenty minutes at peak

    ./holdfast bench onsale --duration 20m

One whole run was made, on the Xeon, at a4f49f5. **There was no takeover, no 429 and no 503, and every answer was right.** Other work starved it from the second minute to the ninth.
In minutes 10 to 15 the median second's p99 was 2.8 to 3.2, and in 16 to 20 it was 3.8 to 7.8. The largest node ended at 2,225 MB. Its key filter was by then full, and has since been given
[more room](beside-the-hot-turn.md#memory-that-grew). Whether that cures the last minutes has not been measured.

A run at f5e00cf was stopped after eight minutes, to free the machine, **so its answers were not audited**. Three of its 488 seconds had a p99 over 10. Memory still grew, though ever more slowly.

| minute | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 |
|---|---|---|---|---|---|---|---|---|
| the median second's p99 | 3.1 | 2.9 | 3.6 | 3.2 | 3.0 | 3.0 | 3.0 | 3.1 |
| the worst second's p99 | 19.5 | 9.3 | 8.0 | 6.0 | 20.0 | 9.2 | 5.0 | 6.1 |
| largest node, MB, about half-way through | 1,598 | 1,678 | 1,756 | 1,792 | 1,816 | 1,831 | 1,847 | 1,865 |

Two short audited runs there met every goal for time. One of 30 s, at 95c6aea, had a buyers' p99 of 3.02 and p99.9 of 5.34, gate 2, charge 3.5 and watcher 232.
One of 20 s, at f0b6418, had 2.64, 4.99, 2, 3.2 and 231.

### From idle, and across many shows

    ./holdfast bench rush --duration 15s
    ./holdfast bench fleet --duration 20s

| on the EPYC | goal | `baseline` | f5e00cf |
|---|---|---|---|
| `rush`: buyers' p99, from the first request | 10: met | 1,229; **1,532**; 864 | **8.45**; 6.78; 4.64 |
| its p99.9 | | 1,384; **1,565**; 897 | **52.5**; 22.5; 9.60 |
| its first second's p99 ([cold-start.md](cold-start.md)) | | **823**; 811; 745 | 16; **24**; 12 |
| its servers' cores | | 9.9; **10.0**; 9.2 | 4.8; **5.2**; 4.3 |
| `fleet`, five nodes: buyers' p99 | | 6.50; 5.92; **7.58** | **5.66**; 5.31; 3.84 |
| its servers' cores | | 6.1; 5.8; **7.8** | **5.0**; 4.5; 3.9 |

### A node fails at peak

    ./holdfast bench onsale --at 4s:kill-owner --warmup 8s --duration 9s --outage 5s

On the Xeon, with all 50,000 watchers. The first run of each kill is at 26de721, and all others at e1f8523. No request got a 429 or a 503, only attempts sent
to the failed node were lost, and only a killed node's own 10,000 watchers were cut off. **Every goal is met but one: a follower's death shows in the p99 for a second.**
The pause was run only once. At 6fd3d87, in one run each, a killed owner left the show without an answer for 148 and a paused one for 549; the third second after had a p99 of 4.8 and 11.3.

| | goal | `kill-owner` | `pause-owner` | `kill-follower` |
|---|---|---|---|---|
| longest time with no answer | 300; paused, 1,000 | 98; 83; **105** | 536 | **19**; 11; 14 |
| slowest request to a surviving node | | **206**; 151; 196 | 602 | 70.7; 48.9; **82.9** |
| p99 of the second before it | | **3.87**; 2.42; 3.04 | 2.82 | 3.10; 2.77; **4.38** |
| of the first second after it | a follower: unchanged | **206**; 143; 181 | 586 | 70.7; 48.6; **82.4** |
| of the second | | **9.54**; 8.64; 6.02 | 6.72 | 9.09; 4.38; **11.4** |
| of the third | 10 | 4.13; 3.50; **6.21** | 9.47 | 4.67; 3.20; **6.75** |

A killed process's sockets, which are our signal, close only once Linux has freed its memory. That took 61 to 135 ms, and meanwhile buyers go on
sending to it. A follower takes a fifth of them, so about 1% of that second's requests wait for it. Then its 10,000 watchers reconnect, on the same cores.
Requests sent to a paused node wait for the buyer's time-out of 2 s. [takeover.md](takeover.md#where-the-time-goes-after-a-failure) has the timeline.

Two changes came before these runs, and **one of them was to the benchmark**: its own JIT compilers took half the machine after a kill. One run each:

| links close first (e04f608) | the benchmark's compilers are limited (26de721) | `kill-owner`: stall | slowest to a survivor | third second's p99 |
|---|---|---|---|---|
| no (abee65d) | no | 202 | 326 | 6.21 |
| yes (7eac486 with that change) | no | 257 | 371 | 6.88 |
| no (e1f8523 with it switched off) | yes | 220 | 241 | 3.79 |

With the second row's build, a killed follower gave a stall of 51, and p99s of 132, 16.5 and 13.4 in the three seconds after it.

**Earlier, on the slower machine,** at 7733f42, only the pause's stall met its goal for time:

| | goal | `kill-owner` | `pause-owner` | `kill-follower` |
|---|---|---|---|---|
| longest time with no answer | 300; paused, 1,000 | **413**; 342; 331 | **684**; 618; 659 | **45**; 35; 36 |
| slowest request to a surviving node | | 524; 516; **610** | **713**; 709; 688 | **202**; 120; 158 |
| p99 of the third second after it | 10 | **17.5**; 16.6; 15.2 | 17.5; 16.1; **21.1** | 12.5; 10.6; **19.1** |
| steal | | 27; 0; 12 | 3; 1; 35 | 1; 0; 23 |

![The buyers' p99 in each second around a fault, on the slower machine](curves/failure.svg)

With a tenth of the watchers, the stall after a kill was 151 to 175 there (d13a128). The seconds before these faults were already above 10.
One more kill, on a starved machine (steal 165), stalled for 390 and had 367 in the third second.

### Headroom on one show

On the Xeon, at f5e00cf. **Both goals are missed**, so the highest rates were run only once.

| | goal, with a p99 of 10 | offered | answered | p50 | p99 | the median second's p99 |
|---|---|---|---|---|---|---|
| `onsale --watchers 0 --warmup 8s --duration 8s` | 60,000 a second | 50,000 | all | 2.10; 1.91; 1.99 | **229**; 120; 46.6 | 7.4; 6.6; **14.4** |
| | | 60,000 | 57,070 | 285 | 485 | |
| `rush --duration 6s` | 200,000 a second | 100,000 | all | 1.36 | 289 | 3.9 |
| | | 200,000 | 197,377 | 52.7 | 264 | 135 |

A paid hold takes 18 to 21 µs of the show's one thread for turns, and nearly as much of the owner's loop ([the-hot-turn.md](the-hot-turn.md), [beats.md](beats.md)).
So 50,000 a second fit, but leave nothing for a slow moment. In most of the bad seconds the gate's wait and the other shows suffered too, which points at the loop; that was not traced.

In `rush` at 100,000 the miss is the first two seconds, when the generator was itself 77 ms late. From the third on the p99 was 2.5 to 4.6.
At 7733f42, on the EPYC, a run of 8 s had a p99 of 68, so **that start may have become worse**.

### Holds alone, beside the peers

    bench/peers/compare --warmup 6s --duration 8s
    bench/peers/compare --rate R --shows S --warmup 6s --duration 6s

On the Xeon, at f5e00cf, back to back with the [peers](../bench/peers), which keep their state in memory.

| holds a second | Holdfast's p99 | Aeron's | Ratis's | Holdfast's cores | Aeron's | Ratis's |
|---|---|---|---|---|---|---|
| 20,000, one show | 1.58; 1.78; **3.33** | 1.47; 1.99; **2.54** | 4.61; **5.44**; 4.77 | 3.0; 3.2; **4.7** | 9.2; 10.1; **11.0** | 6.0; 7.5; **7.8** |
| 50,000, on the EPYC at 7733f42 | 6.91; 7.04; **7.10** | | 15.2 | 6.0 to 7.0 | | 8.0 |
| 100,000 | 684, of which the generator's own lag was 153 | 2.83 | 13.8 | 12.9 | 11.9 | 10.4 |
| 100,000, over 10,000 Zipf shows | 7.94 | 2.74 | | 14.0 | 12.1 | |

![The p99 and the CPU of Holdfast, Aeron and Ratis at each rate](curves/holds.svg)

An empty cell was not run. The goal at 20,000 is a p99 below Aeron's on half of Ratis's CPU. **It was met in one run of three**: the p99 was 1.07, 0.89 and 1.31 times Aeron's, on
0.50, 0.43 and 0.60 of Ratis's CPU. At that rate most of the cost is in waking threads ([beats.md](beats.md)). On the EPYC, at 7733f42, it was 1.7 to 1.8 times Aeron's.

**The goals for the best rate are missed.** On one show, 100,000 a second is more than the turns' thread and the loop can carry, and both peers carry it, though Ratis not within 10. Over many shows Holdfast is within 10 there, but Aeron is far ahead.

## Healing, growing and overload

The goals are for 12 nodes that each own 7,000 objects of 20 kB, under `fleet` traffic (8,000 holds a second) and one show at
20,000 more. **On separate machines, losing a node, restarting and growing met their goals in the last run of each. Overload met its goal on one machine, in three runs of four.**

Each node had an 8-core virtual machine and default settings, in three zones. Three more ran the load and the coordinator, and seven
under overload. Their network is a tunnel, 1 to 2 ms a round trip, and at times the host withheld up to 42% of a machine's CPU. So the
other shows' p99 before any event ranged from 11 to 29 ms over the hour: compare within a run. Every run is listed, and every answer
was right unless it says otherwise. A gate wait is the upper bound of its bucket. The runs "before" and "as of" ede6cb0 were
made before that commit was rebased, so their trees lacked some of the work that now precedes it.

    ./holdfast bench fleet --cluster nodes.json --provider 0.0.0.0:9000 --workers 3 --worker I --first HOST:9900 \
        --objects-per-node 7000 --object-kb 20 --hot-rate 20000 --warmup 20s --duration 100s --at 20s:lose-node

### A node is lost for good

One of the hot show's followers was killed. That show has about 1.3 million holds when its repair begins, and goes on taking 20,000
a second. Each p99 is in milliseconds, before the kill and from then until full strength.

| | full strength, after the grace period | gate wait p99 | hot show's p99 | other shows' p99 |
|---|---|---|---|---|
| goal | 60 s | 10 | 1.5 times | 1.5 times |
| before ede6cb0, at 12 MiB/s | 105 s, the last 9 without load: missed | 7.5, 7.5 | 15.2, 13.8 | 10.9, 10.4 |
| as of ede6cb0, at 40 MiB/s | 36 s | 7.5, 10 | 15.1, 19.2 | 13.2, 15.8 |
| **ebe38e1** | **29 s** | **7.5, 10** | **22.0, 25.5** | **25.6, 28.2** |
| ebe38e1, throttle off (`--repair-rate 100000`) | 29 s | 15, 20 | 30.1, 38.7 | 28.7, 30.5 |

Without the throttle, repair ended no sooner, and its first three seconds had gate waits of 25 to 50 ms and a hot p99 of 51 to 64 ms.
That run was slower from the start, so on these machines the throttle is shown to cost nothing, and to be worth only a little. With all twelve
nodes on one machine and one disk (5cc85f1, 12 MiB/s) it cut the hot show's p99 from 623 to 82 ms.

### Restarting in turn, and growing

The goal is that no request to a running node fails or waits over 250 ms, and that no node ends with 20% more than the mean. Each run
restarted all twelve nodes and then added four. The load knew of all sixteen, so the same totals were `--objects-per-node 5250
--writes-per-node 1000`, with `--at 5s:rolling-restart --at 20s:add-nodes=4 --duration 230s`.

| | restart took | slowest request | growing took | slowest request | replicas a node (mean 36) | owned (mean 12) |
|---|---|---|---|---|---|---|
| before ede6cb0 | 121 s | 549 ms: missed | broken off unchecked: a new machine had two dead links | | | |
| as of ede6cb0 | 131 s | 287 ms: missed | 59 s | 520 ms: missed | 30 to 39 | 1 to 14 |
| **ebe38e1** | **140 s** | **180 ms** | **56 s** | **79 ms** | **30 to 39** | **1 to 14** |

No request got a 429 or a 503 in the two whole runs. In the last, 69 of 6.4 million met a connection that a stopping node was closing, and were sent again.
When the hot show's owner stopped, its slowest buyer waited 150 ms. The longer stalls of the earlier runs were not explained, and nothing was changed to cure them.
The last run had one of 299 ms in its warm-up, at the moment of a TCP time-out on the machine that had most of the stalls in the run before.
So a lost packet can break this goal.

### A slow follower

Three nodes and one shard (`cluster --nodes 3 --shards 1 --payments off`), with `bench holds --duration 8s` sent to the owner
alone. One follower was stopped for 80 ms in every 100 ms. At 5cc85f1, busy:

| | before | slow follower | after |
|---|---|---|---|
| buyers' p99 | 2.42 ms | 2.51 ms | 1.98 ms |
| gate wait p99, at most | 2 ms | 2 ms | 1.5 ms |

### All three on one machine

One later run, at 6fd3d87, had all three events in turn on the Xeon, with the twelve nodes and then sixteen sharing its cores and one disk. Every answer was right, and none was a 429 or a 503.
256 attempts got no answer and were sent again, 171 of them at the node that was later killed. The record does not show whether all the others met a node that was stopping.

    ./holdfast bench fleet --nodes 12 --objects-per-node 7000 --object-kb 20 --hot-rate 20000 --warmup 15s --duration 420s \
        --at 15s:rolling-restart --at 250s:add-nodes=4 --at 330s:lose-node \
        -- --zones 3 --jvm-option=-XX:ActiveProcessorCount=4 --jvm-option=-XX:ConcGCThreads=4

Restarting took 129 s and growing 70. Their slowest requests were 172 and 233 ms, and nodes ended with 30 to 39 replicas, so **both met their goals**.
**The lost node did not**: full strength came 77 s after the grace period, with a gate wait of 20. By then the hot show had seven million holds, where the goal has one million.
The run was noisy throughout: that show's p99 was 68 ms, and the generator's own lag 22, which we have not explained.

### Overload

The goal: at three times what a show can take, it grants 90% of its best rate, the rest get a prompt 429, and the other shows'
p99 stays within 10 ms. **Three runs of four met all of it, with little to spare. In the fourth the machine was slower, and the other shows had 14.8.**

The separate machines could not show it, since the other shows' p99 was 23 ms there with no crowd (and 20 to 33 with one). So these runs had the Xeon
to themselves, with each node sized for a share of it. That matters a great deal ([the journal](overload.md)).

    taskset -c 0-25 ./holdfast cluster --dir DIR --nodes 12 --zones 3 --payments h2c://127.0.0.1:16000 \
        --jvm-option=-XX:ActiveProcessorCount=4 --jvm-option=-XX:ConcGCThreads=4
    taskset -c 26-31 ./holdfast bench fleet --cluster DIR/cluster.json --refusals count --route spare \
        --objects-per-node 7000 --object-kb 20 --hot-rate 195000 --warmup 14s --duration 20s

Each run had a new cluster. The machine's speed varies, so the show's best rate was found straight afterwards, on the same cluster: it is the most that was granted with 55,000, 65,000 and 75,000 offered
(`--objects-per-node 1000 --connections 8000 --warmup 10s --duration 12s`). Each time it took all of the 55,000, and refused some of the 65,000.

| | its best | 195,000 is | granted | of its best | granted p99 | 429's p50, p99 | other shows' p99 | the crowd's generator's lag, p99 |
|---|---|---|---|---|---|---|---|---|
| a6c7d41 | 65,200 | 3.0 times | 61,700 | **95%** | 89 | 1.9, 18 | 9.60 | 4.4 |
| 6fd3d87 | 67,100 | 2.9 times | 66,500 | 99% | 103 | 1.9, 20 | 9.09 | 4.2 |
| 6fd3d87 | 60,400 | 3.2 times | 65,800 | 109% | 102 | 1.7, 14 | 8.83 | 2.9 |
| 6fd3d87 | 54,900 | 3.6 times | 52,200 | **95%** | **112** | **2.3, 30** | **14.8** | **14.1** |

Every answer was right, and no other show was refused. In the twelve runs at the lower rates the other shows' p99 was 5.6 to 7.8, but for 12.4 and 22.9 in two where the generator was 11 and 210 ms late.

- At 09430cd the other shows' p99 was 16 to 21. **Most of the gain since is [the benchmark's](the-observer.md)**, which used to scrape all nodes in the same instant.
- It needs a load balancer that heeds `/health/spare`, as `--route spare` does.
- Shows that share the hot show's shard, one in 192, are not spared: their p99 was 40 in three shorter runs.
- About half of these runs' hot holds were declined, against a tenth at the lower rates, because the benchmark must make the seats last for all that it offers. That may flatter the rate.
- With two cores for each node, the show takes about 30,000 a second. At three times that, the other shows' p99 was [8.5 to 13.3](overload.md#two-cores-each-what-did-not-help), in unaudited runs, and 9.3 in one audited run at d4d1ba8 (empty shows).

### Memory

Three nodes with the default 2 GB heap shared one 8-core machine with their load, for two minutes. The provider was dead, one show was offered 60,000
holds a second and 120,000 others 15,000, and one node was stopped for 50 s. Each node also got 1,800 watchers, 300 clients with twenty
large listings each, none of which ever read, and 300 uploads that never ended. In three runs (ebe38e1) no node ran out of memory. The most
that a heap histogram found alive, in four samples, was 1,051 MB, against [a budget](one-heap.md) of 1,409. The starved
collector did fall behind: one heap was full for a moment, and allocations waited up to 560 ms. Answers were not checked, as no charge ever came.

## On separate machines

A charge's lag and a watcher's compare two machines' clocks, here and in the fleet. The script that kept those in step was later [found to step them wrongly at times](separate-machines.md),
by up to 67 ms in the fleet's logs. So trust those two figures less than the others, which each come from one clock.

`onsale` with all 50,000 watchers, at a4f49f5, with default settings and no TLS. Every request was answered and every answer was right,
in all eight runs. **Every stall met its goal. The gate wait met its goal in two runs of three, and the buyers' p99 in one.
Six of nineteen takeovers turned buyers away with 429s.**

The watchers take about 4 GB a second, and one of these virtual machines moves about 65 MB. So five 8-core machines held the shards, three of
them with a member of the coordinator, and 68 drained 3-core nodes served the buyers and watchers. The load had 68 machines (two of
8 cores, the rest of 3). A round trip took 1.1 to 1.3 ms when idle, and a sync 0.3 to 0.6 ms under load.

    ./holdfast coordinator --insecure --members A:2181,B:2181,C:2181 --id I --data DIR          # on three of the five
    ./holdfast init --coordinator A:2181,B:2181,C:2181 --nodes 5 --shards 80
    ./holdfast node --insecure --coordinator A:2181,B:2181,C:2181 --name NAME --host HOST --bind 0.0.0.0 \
        --data DIR --payments h2c://LOAD1:9001                                                  # the five first, then the 68
    ./holdfast drain NAME --admin A:7001                                                        # each of the 68
    ./holdfast bench onsale --cluster drained-nodes.json --provider 0.0.0.0:9000 --workers 68 --worker I --first LOAD0:9900

Gate waits are from the five nodes' `/metrics`, and are the upper bound of their bucket. Each run of 60 s had another owner.

| no fault | goal | run 1 | run 2 | run 3 |
|---|---|---|---|---|
| gate wait p99 | 10 | 10 | **20** | 7.5 |
| buyers' p99 | 20 | **24.4** | **34.3** | 16.9 |
| buyers' p50, p99.9 | | 10.4, 52.0 | 11.7, 52.5 | 8.6, 24.7 |
| hold to charge, p99 | | 24.8 | 33.3 | 15.3 |
| hold to watcher, p99 | | 98 | 102 | 95 |
| the owner's median round trip to another of the five | | 2.8 | 3.7 | 2.6 |
| CPU that the host withheld from the owner; from its followers | | 1.1%; 2.2, 5.7 | 3.9%; 0.1, 0.1 | 0.1%; 10.7, 0.1 |

**The misses follow the owner's machine.** A hold makes three round trips here, and the network is a tunnel that cost the owner two cores,
more than the node itself (1.6 to 1.8). In one sample, its loop and its turns each used under half a core. The calm first seconds of the five runs
below agree: with 0.1, 0.8, 1.3, 9.6 and 10.5% withheld from the owner, the median second's p99 was 16, 24, 24, 38 and 29.
That is a correlation; no real network was tried.

### The owner fails

Three runs (`--duration 90s` or `100s`) each had the first four faults, in that order. A fourth (`115s`) had the rest. Each fault
lasted about 5 s, and the next waited for full strength. The p99 is of the requests due in second *n* + 2, for a fault in second *n*.

| the owner is | goal | longest stall | p99 two seconds later (goal 20) | 429s |
|---|---|---|---|---|
| killed with `kill -9` | 300 | 128; 181; 198 | 20; **48**; 19 | none |
| paused with SIGSTOP; its successor was started 15 s before | 1,000 | 669; 696; 657 | **106; 3,080; 2,245** | **18,881; 208,553; 194,334** |
| cut off from all others | 1,000 | 605; 780; 878 | 18; **299; 293** | none |
| killed with the coordinator's leader | 3,000 | 470; 831; 474 | **21; 57; 23** | none |
| paused; its successor has run for minutes | 1,000 | 628; 564; 637; 541 | 20; **56**; 16; 17 | none |
| paused with the coordinator's leader | 3,000 | 1,653; 1,668; 1,713 | **2,671; 1,434; 3,260** | **158,309; 57,540; 197,437** |

No request got a 503 or lost its connection, and no watcher was cut off or needed a whole map again. No client was connected to the node that failed.

**The 429s miss the goal that no request fails**, though each succeeded when repeated, the slowest after 5.7 s. A stall leaves 20,000 requests
for each second of it. If the successor cannot clear them quickly, it takes them for [overload](overload.md) and sheds, and the
buyers' repeats and back-off prolong it, for 2 to 7 s. That happened after every stall of 1.7 s, and after 0.7 s on a node that had just started
(in the one that was sampled, the compiler took two cores and turns twice their later CPU).

A draining queue and a new owner are now left to catch up (2f9f5b3, 3735cc6). That has been run only on one machine, with 9,000 connections and
the coordinator paused too. Before it, a stall of 1.9 s brought 83,980 429s. With the first commit, one of 1.8 s brought 780, as the paused node woke.
With both, one of 2.6 s brought none. Each is a single run.

The last two cuts came within their seconds, not at their start, and took a follower of the coordinator too; one second later the p99
was 16 and 19. The other p99s of 21 to 57 are within what these machines gave in single seconds with no fault.

### Slow syncs

One run of 80 s, in which the five nodes' disks were capped for 20 s at each step. The show kept its 20,000 holds a second throughout, with no 429.

| operations a second, for log and store together | no cap | 2,000 | 1,000 | 500 |
|---|---|---|---|---|
| mean sync on the hot show's replicas | 0.4 | 1.0 | 2.4 to 3.0 | 7.2 to 10 |
| writes for a sync there | 24 | 51 | 116 to 140 | 319 to 447 |
| gate wait p50, p99 | 3, 7.5 | 7.5, 50 | 50, 100 | 100, 250 |
| buyers' p99, in the median second | 16 | 55 | 88 | 100 |

The gate waits for far longer than a mean sync. The cap seems to act in bursts: answers stopped for up to 152 ms at a time.

## The fleet

300 two-core hosts and nine large ones took 400,000 writes a second on 2 million objects, with Zipf's exponent at 1, and every answer was right.
They carried an on-sale with 50,000 watchers through the loss of a host and a pause of its owner. **They miss the goals for latency and CPU:
narrowly with the writes alone, and by far with the on-sale on top**, when a few hosts ran out of CPU. The control plane holds 1,000 nodes.
Each figure is one run. [The journal](the-fleet.md) says what broke at each step.

| goal | result | where |
|---|---|---|
| 400,000 writes a second, Zipf | met, and audited. The eight busiest shows were announced beforehand | separate machines |
| gate wait p99 10 ms, buyers' p99 25 ms, CPU under 60% | **missed**: at most 15 ms, 26.5 ms and about 73%. The network took more of that CPU than the node | separate machines |
| the same with an on-sale and 50,000 watchers | both rates were kept and no answer was wrong, but **missed**: p99s of 64 to 92 ms and 65 to 119 at best, CPU about 93%, and 334 requests of other shows given up | separate machines |
| the on-sale among a quarter of those writes | every request answered, and every answer right. The p99s **miss**: 57 ms for its buyers and 32 for the others, in the median second | separate machines |
| a destroyed or paused host's objects answer within 2 s | met at both loads: 0.6 and 0.9 s; 0.6 s | separate machines |
| full strength within 60 s of the grace | met at both loads: 4 and 6 s after it | separate machines |
| the others' p99 within 1.5 times | met in the median second (1.1 and 1.3 times), **missed** in ten single seconds of 62. At the full load it cannot be told for the destroyed host | separate machines |
| the history check in those runs | no promise broken, in 78,706 and 60,157 operations | separate machines |
| CPU for each write grows at most 25% from 30 to 300 hosts | met: +9% in one pair of runs and −26% in a later one, for the nodes' processes alone | separate machines |
| 1,000 nodes ready within 2 minutes | met: 70 s, with default settings and two-core coordinators | separate machines, 3 or 4 nodes each |
| an idle node uses 2% of a core | **missed**: about 5.5% at 100 s after the start, while [the compiler is still at work](idle-and-nearly-idle.md). The median of 18 nodes on one machine was 1.6 to 2.1% from the fifth minute on | separate machines; one machine |
| an idle node uses 400 MB | met after six minutes, at 335 to 377 MB; still 1,190 MB at 100 s. With eight cores or more, **missed** by design | one machine; separate machines |
| links and heartbeats do not grow with the cluster | met for replication. Forwarding and feeds open a link to any node | simulated |
| a lost node costs the coordinator in proportion to its shards | met for writes. Every node also reads the news | simulated |
| a lost zone loses nothing, and is served within 10 s | nothing lost, and the slowest request took 6.9 s, but **missed** by a survey's count, with two-core coordinators | separate machines, and simulated |
| an object not in memory costs no heap; a million restart in 10 s | met: 1.2 MB more heap than when empty; 9.3 to 9.8 s | one machine |
| 2 million writes a second | **not tried** | |

### 30 and 300 hosts, on separate machines

![Buyers' p99 and CPU for a write, against the load for each host](curves/fleet.svg)

Hosts are two-core virtual machines in three zones, and three more ran the coordinator. A hold is two writes.

    ./holdfast bench fleet --cluster nodes.json --provider 0.0.0.0:9000 --workers N --worker I --first HOST:9900 \
        --route owner --objects-per-node 6536 --writes-per-node W --warmup 20s --duration 25s

"Before" is bacf04e, with buyers going to **any** node. The other runs went straight to the **owner**: 7f2086b on 30 hosts, and 0097df8 with
today's heap on 300; the last two rows are at 2057881 or just before. A cold heap started at 64 MB, which was the default for a while. The 30 had 6,700 objects each; warm-ups were 6 to 25 s, and runs 15 to 35 s.

| hosts | | Zipf | writes a second | holds a second | buyers' p50 / p99, ms | gate wait p99, ms | nodes' CPU for a write | host's CPU |
|---|---|---|---|---|---|---|---|---|
| 30 | before | 1 | 10,000 | 4,982 | 3.9 / 8.8 | 3 | 788 µs | |
| 30 | before | 0.7 | 20,000 | 9,983 | 4.5 / 12.7 | 5 | 582 µs | |
| 30 | before | 0.7, 1 | 40,000 | 19,986, 19,983 | 8.2 / 39.4, 7.9 / 48.4 | 20, 25 | 389, 423 µs | |
| 30 | cold heap | 1 | 20,000 | 10,005 | 6.3 / 35.1 | 15 | 750 µs | |
| 30 | cold heap, three runs | 1 | 40,000 | 19,979 to 20,051 | 8.6 / 97.8, 8.3 / 101, 7.8 / 69.6 | 50 | 511, 436, 524 µs | 85 to 88% |
| 30 | now | 1 | 40,000 | 20,034 | 7.1 / 38.7 | 20 | 515 µs | |
| 293 | before | 1 | 97,000 | 48,721 | 4.4 / 24.7 | 7.5 | 800 µs | |
| 293 | before | 0.7 | 195,000 | 97,731 | 5.5 / 40.4 | 15 | 648 µs | 85% |
| 293 | before | 0.7 | 400,000 | 200,201 | 15.9 / 103 | 50 | 365 µs | 100% |
| 292 | before | 1 | 400,000 offered | 117,207 | 6,652 / 21,627 | 1,000 | | |
| 300, and 6 of 8 cores | now | 1 | 400,000 | 201,034 | 14.8 / 3,801 | 250 | 563 µs | |
| 26, and 3 of 8 cores | announced | 1 | 40,000 | 19,971 | 5.1 / 39.9 | 20 | 486 µs | |
| 299, and 9 of 8 cores | announced | 1 | 400,000 | 199,911 | 5.7 / 26.5 | 15 | 361 µs | 73% |

"Announced" means that [`holdfast expect`](../docs/running.md) was told of each show that would get 3,000 writes a second, which moves the busiest to large hosts before the load.
Those nodes had also been under load for two minutes before, so their compilers were done. In the row with six large hosts neither was so, and some 20 machines lost
their links; its waits are its median second's, and its audit was stopped. We cannot say how much of the gain is due to which.
The row above that gave up 323,903 requests. In all the others every answer was right.

**Cause of the misses.** These machines' network is a tunnel. In the last row the median host spent 0.42 cores on its node, and 0.54 on all else, which is mostly that tunnel.
The host's CPU is measured from outside: it is the median of all machines, a fifth of which ran the load, and it includes the work of running a virtual machine. Up to 0.9 of a host's
two cores was also withheld, processors differ by up to a factor of two, and the slowest hosts set the p99. A real network should do far better, but that has not been shown.

### The on-sale in the fleet

On separate machines, at 2057881, with default settings and no TLS: 300 two-core hosts, nine of 8 cores, three for the coordinator and 73 for the load. Each run made
2 million shows. The hot show's buyers went to any small host, and its 50,000 watchers were spread over them all. The others' buyers went to their owners,
or to any small host if that was a large one. Announced, the hot show was on three large hosts within 6 s.

    ./holdfast bench fleet --cluster small-hosts.json --provider 0.0.0.0:9000 --other-provider http://CHECKER:9000 --workers 73 --worker I --first HOST:9900 \
        --route mixed --objects-per-node 6667 --writes-per-node W --hot-rate 20000 --watchers 50000 --warmup 25s --duration 90s
    ./holdfast expect show/HOT --writes 40000                       # once the benchmark has named it; likewise the busiest others
    ./holdfast check --rate 1000 --season 1000000 observe --seconds 68 --provider http://0.0.0.0:9000 HOSTS...

In each run a small host was destroyed, and 36 s later the hot show's owner was paused for 15 s. A p99 is the median second's, with the range of all seconds.

| | among 100,000 writes a second, for 90 s | among 400,000, for 75 s |
|---|---|---|
| holds a second: the hot show's, the others' | 19,984, 50,101 | 19,962, 200,188 |
| wrong answers; requests given up after 30 s | none; none | none; **334**, all of other shows and due before any fault |
| before any fault: the hot show's buyers, p50 / p99 | 29 / **57** (44 to 117) | 29 / **92** (69 to 206) |
| hold to watcher, p99 | 117 (108 to 174) | 204 (157 to **319**) |
| the others' p99 | **32** (28 to 38) | **2,068** (1,081 to 8,126) |
| the median machine's CPU, from outside | **76%** | **93%** |
| host destroyed: the slowest read of its shards | 633 | 888 |
| its replicas were all made anew after | 34 s | 36 s |
| the others' p99 until the pause | 34 (29 to **111**) | **1,827** for 21 s, then 78 (65 to 119) |
| owner paused: the hot show's longest stall | 594 | 580 |
| its buyers' 429s, all repeated with success | **419** | **52,725** |
| its buyers' p99, from 3 or 4 s after | **125** (51 to 184) | **155** (103 to 334) |
| the others' p99 from then on | 41 (36 to **51**), after one second of **91** | 64 (54 to 77) |
| full strength, after the pause began | 30 s | 23 s |

The destroyed host's watchers noticed by TCP's keep-alive, set to 8 s, and joined elsewhere. No other watcher was cut off or needed a whole map again. The benchmark's requests
to that host were repeated after their time-out of 2 s. After each pause one shard stayed short until the load had ended; by the new owner's traffic, it was the hot one.

**The hot show waits at its owner.** At the lower load its gate wait there was at most 15 ms at the median and 100 at the p99, while its followers' own shards had 2.5 and 15.
That machine sent 59 MB a second, and spent 1.7 cores outside the node, in a tunnel whose three processes were each 63 to 76% busy. Buyers come one to a packet from 300 nodes; from
27, on other machines, the p50 was 9. The successors were slower still, at 50 ms for the median gate wait, and their nodes took 3.7 cores where the first owners took about 2. We do not know why.

**At the full load a few hosts were full.** The three that gave the most slow answers had half a core withheld, and used the rest. They were taken for dead, lost their shards,
claimed them again and lost them again: the nodes logged 448 claims, many of several shards, in the 80 s before the pause. That went on for about 50 s, from the warm-up on, and then ended by itself. **A full host should shed load and keep its shards, and does not.**
Watchers are much of that load: each host sent 15 MB a second, against 1.4 without them.
Since that run, a node that has stalled is [given no shards for a while](probation.md). On one machine, with one node of three stopped for 0.7 s in every 1.5, that cut the changes of owner in 30 s from 720 to 21 (684fb11, one run each). The fleet's run has not been repeated.

Before relays formed a tree, [this on-sale collapsed twice](the-fleet.md#the-second-climb), at the lower load.

### 1,000 nodes, on 275 separate machines

With default settings, 16,000 shards and three two-core coordinators, all but 57 shards were served 47 s after everything was started at once,
and all were at full strength after 70 s. Before, on such coordinators, a third had no owner after 75 s.

Two minutes after the start, with 2,000 holds a second coming in through nine nodes, all 343 nodes of one zone got SIGSTOP for good. The load was 5 s old, and
its p99 already over a second. The slowest request of the next 10 s took 6.9 s, none got a 503, and every answer of the run was right. But a survey that ended 14 s after the
loss still counted 253 shards as unserved, and only the next, at 21 s, none.
So we count the 10 s as **missed**. The likely cause is the coordinator: some 5,300 claims are each a write, on members of two cores. That rests on the comparison below, and was not profiled.

**The repair still hurts, and is now slow too.** After 100 s, when the run ended, 7,350 of the 16,000 replicas were still to be made. Meanwhile each second's p99 was
0.3 to 2.3 s, against 0.1 to 0.35 just before. The earlier run, on eight-core coordinators, had 1.4 s for the loss, and repaired in 20 s at a p99 of 0.3 to 1.6 s.

### On one machine

A million shows were made on three nodes, each of which holds them all. With the cold heap, one node, held to two cores of a busy machine, was ready again 9.8, 9.6 and 9.3 s after three restarts,
7 s of that being its rehearsal. It then had 15.9 MB of live heap, against 14.7 MB when empty. An object in memory takes about 6 kB.

100 nodes on one machine of 8 cores and 32 GB were at full strength after 107 s, at 230 MB each with the cold heap. **That was too many**: their compilers alone kept three cores
busy, owners were replaced for being late, and of 500 holds a second 213 were answered.

### Simulated

    ./holdfast simulate fleet --nodes 1000

| nodes | event | shards left unowned | all served after | coordinator operations by then | full strength after | operations by then | links for each node: mean, most | heartbeats a second for each: mean, most |
|---|---|---|---|---|---|---|---|---|
| 30 | start | 480 | 0.26 s | 480 | 0.3 s | 480 | 14.7, 16 | 118, 128 |
| 1,000 | start | 16,000 | 8.0 s | 16,000 | 8.0 s | 16,000 | 16.0, 17 | 106, 136 |
| 30 | a node is lost | 16 | 0.53 s | 16 | 31.5 s | 208 | 14.2, 17 | 90, 152 |
| 1,000 | a node is lost | 16 | 0.59 s | 16 | 31.6 s | 356 | 16.0, 21 | 82, 167 |
| 30 | then a zone | 168 | 0.65 s | 172 | 34.1 s | 2,358 | 10.6, 13 | 82, 108 |
| 1,000 | then a zone | 5,335 | 3.1 s | 5,344 | 85.1 s | 84,916 | 20.6, 43 | 107, 360 |

At 61b7a42, no confirmed hold was lost. Operations are attempts to change a record, and fresh reads. The coordinator takes 2,000 a second, and during the repairs none waited over 0.1 s.
Simulated nodes compute in no time.

### Sizing

- Allow a node 0.4 to 0.8 ms of CPU for each write of the cluster's, counting its copies and the payment call. Busier nodes spend less. Add what your network costs; here it was as much again.
- On these hosts, 1,300 writes a second for each gave a buyers' p99 of 26.5 ms, and left too little for an on-sale's watchers. With 333 there was room for them. Extrapolated, 2 million
  writes a second need about 1,500 such hosts, and 720 cores for the nodes' processes alone.
- Size for the most popular object, and not only for the sum: the first of 2 million shows gets 6.6% of the load. Have a large host in each zone for each very busy object. Busy shards move there
  by themselves, but one that is swamped first may never look busy, so announce an on-sale with `holdfast expect`.
- A hot show's owner needs 60 MB a second of network, and more while a follower catches up. It pushes to 20 relays at most, however many there are.
- A watcher of such a show takes 80 kB a second. With 167 on each host, the on-sale cost each about a third of a core, the tunnel included.
- Three two-core members of the coordinator are enough to start 1,000 nodes.
