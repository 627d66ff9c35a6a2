# A hot show goes to its best host

**Decision.** Each voter of a busy shard says what share of its cores it could give. A takeover, a planned stop and an evacuation all go by that one number (`Ranking`).

## The problem

Hosts were passed or failed. [A stop chose the worse of two failed hosts](bugs/a-stopping-owner-chose-the-worst-host.md), and [a takeover a fresh copy](bugs/a-fresh-copy-took-over.md).
[An owner with a quick gate never failed](bugs/a-starved-owner-with-a-quick-gate-kept-its-show.md), however far behind it was.

## The design

- **The measure** is what the node could have: its own use and the idle time, less the part of all wishes for CPU that the host refuses (`CpuShare`). Its own load cancels out, so an owner and a follower compare.
- **The offer** is the lower of the last quarter of a second and the mean of about twenty (`Supply`). It loses 30% for a recent stall, 20% for a copy or a process that is under a minute old, and 20% for each other busy shard that the node owns. A node that warms up, stops or lacks disk offers next to nothing. These factors are judgment, and were not tuned.
- **A takeover** compares the offers that came with the voters' doubts. All then rank by the same numbers, and nobody waits for a dead host. A voter that is a fifth better claims even if it lacks up to 256 entries, and fetches them as a late candidate always could. Rule T3 is untouched.
- **An evacuation** adds up the work that the best voter would have done beyond the owner's, less a fifth, while a crowd waits. It compares CPU alone, without the other flaws. At 0.6 s of work it leaves. So an owner with 45% leaves a whole host after 0.6 s, one with 70% after 2.6 s, and one with 84% never.
- **No move undoes another.** An owner is judged by its present share, and an heir by its worst. One that has left is on probation for 160 s, which keeps the balancer away. It offers no more than it then had, unless its loss has since shown without the shard. The balancer's move to a larger node is declined if that offers less.
- **A snapshot** waits for the owner's backlog, for up to 4.8 s. It does not wait if a majority needs it, or if it leads to a larger node.

- **A new owner reads its request keys in four parts,** and rules a key out as soon as its range is read (`InheritedKeys`). The first run on separate machines showed the need.

## The options

| | why not |
|---|---|
| Rank by the wait for a core, or by the gate | Both follow the node's own load, so an owner always looks worse than its followers. |
| Rank quiet shards too | A dead node's shards would all go to one host. [Shedding onto large hosts](hosts-with-no-time-to-spare.md#each-change) did that, and was harmful. |
| Send offers with heartbeats | Two voters could rank by different numbers, and each wait 400 ms for the other. |
| Let the best log take over, and then hand over | That is two cold starts, and twice the calls in doubt. |
| Slow a snapshot that is under way | The shard grows meanwhile, so it would only take longer. |

None of these was built.

## On one machine

`bench/fleet.py` ran three small hosts and three of three cores, with 12,000 holds a second. Real-time threads took 55% of the owner's cores from second 10, and the owner of second 24 got SIGTERM. Each row is one run, with no audit.

| | the starved owner left after | full rate after that fault | after the stop |
|---|---|---|---|
| 60317689 | never | not in 14 s, with a p99 of 6 s | 11 s, with that backlog |
| the first ranking | 4 s | 11 s | 3 s |
| a fresh heir is no worse than a fresh owner; four readings a second | 1.5 s | 4 s | not in 12 s |
| the final code, with other changes of that day | 1.5 s | 11 s | 4 s |

In the third row the successor granted next to nothing for 2.5 s, with a quick gate. That fits a new owner's slow start of calls (`CallRoom`), and was not traced.

## The question for separate machines

On one machine no host is worse than another unless we make it so, and no tunnel shares a node's cores. So: **among 33 hosts that lose CPU unequally, is the sale at its full rate within 10 s after its owner is starved, is stopped, or loses power?**
And does the show then stay where it is? 33 are the fewest at which a host has the fleet's neighbours. The same run tries the scripts for the full size.

## Among 33 hosts

There were 27 hosts of four cores and six of eight. Four machines had the buyers, three the providers, four the watchers, and one the backup's SeaweedFS. Packets cross a tunnel that uses the hosts' cores, and machines differ by up to a factor of two.

    bench sale --warmup 45s --duration 130s --watchers 5000 --other-shows 200000 --other-rate 16000 \
        --other-with-account 0.5 --patience 60s --lag-sample 16

Real-time threads took 55% of the owner's cores for 20 s. The next owner got SIGTERM and was started again, and the next lost power. Its machine then reset connections, so it was found dead sooner than a silent one would be.
Each fault waited until the last had caught up or failed. The *full rate* is the benchmark's: three seconds with a p99 within 250 ms. Each column is one run on other machines. The old code was not run on them.

**The first run: a new owner's slow seconds are its request keys, not its compiler.** After the stop a grant took 60 to 85 µs for four seconds, and then at a stroke 28. After the power loss that lasted for five or six, and at the first handover for one.
It grew with the show's age, and the compiler had only 0.3 cores by then. The filter of request keys said nothing until it had read them all, a page at a time, and each page waited as long for a worker as it took. Meanwhile every hold asked the store.
The successor of the stop also lost up to 2.4 cores, and only just kept up. It left after 30 s, when the restarted node was warm.

**The second run: our own caution kept the show on the starved host.** Five of its six large hosts lost much of their CPU. The first owner rightly left by itself, at second 16. The next was then starved to 45%, and stayed for all 20 s, though a follower had about 80%.
That follower had shed some shards a minute before the sale. We infer that it still offered what it had then, since no record has the offers. Now only a busy shard's retreat is remembered, and only while the host's loss does not show without the shard.
Later an owner with 73% left for a node with 83% that had just restarted, which cost over 20 s. The owner had counted its own fresh copy against itself. An owner now compares CPU alone, and a new process counts as fresh.
With four parts, 2.4 million keys still took 3.5 s. A profile put 42% of the readers' time into hashing a finished page, so they now hash as they scan.
