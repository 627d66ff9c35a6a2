# A hot show goes to its best host

**Decision.** Each voter of a busy shard says what share of its cores it could give. A takeover, a planned stop and an evacuation all go by that (`Ranking`).
Among 33 hosts the final code had its full rate again **5.4 s after its owner was starved, 4.6 s after a stop, and 6.0 s after a power loss.** We wanted 10, and hoped for 3.
That is one run, on the best of three sets of machines. The two before it, with earlier code, missed in five cases of six.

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

| | the first ranking | keys in four parts (ad17372b) | the final code (e2ab53f2) |
|---|---|---|---|
| stolen from all hosts in the sale, % | 6 to 8 | 9 to 13 | 5 to 7 |
| stolen from a large host, cores: median; most | 0.4; 1.6 | 1.3; 2.4 | 0.6; 1.2 |
| full rate after the opening, s | 5 | 8 | 5 |
| after the owner was starved | 3.6 | **not in 55** | 5.4 |
| after it was stopped | **39** | **not in 44**, begun with a backlog | 4.6 |
| after it lost power | **not in 16** | **not in 9**, begun with a backlog | 6.0 |
| a new owner's seconds at over 45 µs a grant, after those three | 1; 4; 6 | none moved; 4; 4 | 1; 2; 2 |
| changes of owner that no fault caused | 2 | 2 | 0 |
| the whole sale's p99, ms | 4,522 | 22,413 | 1,540 |
| holds expired, of 5.2 million | 3,097 | 3,410 | 3,944 |

In all three every answer was right, and nothing was given up. The machines differ, and each column also has other work of that day on the turn, the feeds and admission. **So what each change gains by itself is not known.**
Keeping the lines and putting off snapshots were shown only in tests.

**The first run: a new owner's slow seconds are its request keys, not its compiler.** After the stop a grant took 60 to 85 µs for four seconds, and then at a stroke 28. After the power loss that lasted for five or six, and at the first handover for one.
It grew with the show's age, and the compiler had only 0.3 cores by then. The filter of request keys said nothing until it had read them all, a page at a time, and each page waited as long for a worker as it took. Meanwhile every hold asked the store.
The successor of the stop also lost up to 2.4 cores, and only just kept up. It left after 30 s, when the restarted node was warm.

**The second run: our own caution kept the show on the starved host.** Five of its six large hosts lost much of their CPU. The first owner rightly left by itself, at second 16. The next was then starved to 45%, and stayed for all 20 s, though a follower had about 80%.
That follower had shed some shards a minute before the sale. We infer that it still offered what it had then, since no record has the offers. Now only a busy shard's retreat is remembered, and only while the host's loss does not show without the shard.
Later an owner with 73% left for a node with 83% that had just restarted, which cost over 20 s. The owner had counted its own fresh copy against itself. An owner now compares CPU alone, and a new process counts as fresh.
With four parts, 2.4 million keys still took 3.5 s. A profile put 42% of the readers' time into hashing a finished page, so they now hash as they scan.

## Where the time went in the last run

`bench/timetable.py` printed this. The limit for a fault is 2 s, [as counted before](where-the-time-goes.md#how-the-limits-are-counted). A host is done once 99% of what it forwards takes under 250 ms, and the one that never was had lost power.

| phase | start | making shows | steady | opening | starved | stopped | power lost |
| --- | --- | --- | --- | --- | --- | --- | --- |
| from second; lasted | -102.8; 53.2 | -49.5; 5.9 | -21.8; 21.8 | 0.0; 25.6 | 25.6; 26.7 | 52.4; 34.7 | 87.0; 43.0 |
| full rate after, s |  |  |  | 5.0 (5 bad of 25) | 5.4 (6 bad of 27) | 4.6 (4 bad of 35) | 6.0 (6 bad of 43) |
| a median within 100 ms after, s |  |  |  | 3.0 (3 bad of 25) | 4.4 (4 bad of 27) | 4.6 (4 bad of 35) | 5.0 (5 bad of 43) |
| half; 90%; the last host done, s | 36.3; 37.2; 37.5 | 0.6; 0.6; 0.7 | 0.9; 0.9; 0.9 | 3.1; 3.1; 5.1 | 3.4; 4.4; 4.4 | 4.7; 4.7; 4.7 | 3.0; 3.0; never |
| the hot show's typical p50; p99; worst p99, ms |  |  |  | 25; 57; 1,360 | 24; 58; 1,024 | 30; 88; 1,475 | 19; 49; 1,982 |
| the other shows' |  | 9; 24; 24 | 8; 23; 34 | 9; 49; 815 | 10; 50; 118 | 10; 49; 100 | 10; 35; 461 |
| given up | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| writing turns a second | 0 | 33,481 | 45,885 | 98,799 | 99,925 | 99,636 | 99,333 |
| mean wait in the line; forwarded; mailbox; gate, ms | 0.0; 0.0; 0.0; 0.0 | 0.0; 36.8; 3.5; 16.2 | 0.0; 6.6; 1.4; 3.5 | 3.7; 23.0; 4.0; 10.9 | 0.6; 28.1; 7.8; 11.2 | 0.9; 29.9; 7.7; 12.3 | 0.9; 22.0; 5.8; 7.3 |
| computing; compiling, % of all cores | 20.0; 16.4 | 6.8; 19.3 | 10.4; 3.6 | 13.0; 4.9 | 13.5; 3.1 | 13.9; 2.7 | 13.0; 1.9 |
| sending: the node; other processes and the kernel | 1.4; 3.0 | 1.3; 9.8 | 2.9; 18.9 | 3.7; 22.6 | 3.7; 23.0 | 3.7; 22.8 | 3.7; 22.1 |
| disk: computing; idle with a sync under way | 1.3; 0.5 | 1.2; 0.7 | 2.7; 5.2 | 3.0; 4.4 | 2.8; 4.5 | 3.2; 4.4 | 3.6; 4.4 |
| stolen; taken by the fault | 0.8; 0.0 | 2.8; 0.0 | 5.1; 0.0 | 5.0; 0.0 | 5.5; 2.5 | 6.5; 0.0 | 5.7; 0.0 |
| idle | 50.2 | 53.4 | 52.1 | 42.2 | 42.5 | 43.7 | 41.3 |
| threads that wait for a core | 70.1 | 23.7 | 18.5 | 33.7 | 37.0 | 34.8 | 31.9 |
| the backup's longest lag, s | 5.4 | 4.0 | 1.6 | 2.1 | 1.9 | 2.1 | 2.7 |

The last hosts to be done were within 2 s of the median, so all waited for the one owner.

## What stands in the way

| | the measurement | what we would do |
|---|---|---|
| 1. A new owner loses about 1.5 s of work. | For two seconds a grant takes 76 to 171 µs, while it loads the seats, reads the keys and compiles on up to 1.8 cores. It then grants 30,000 to 34,000 a second for the 20,000 that come, which takes three more. | Have followers keep the filter of keys. |
| 2. A starved owner takes one or two seconds to leave. | 0.9 s in the first run, and 2.3 s in the last, where it still granted 13,000 to 22,000. | Nothing yet. A move that was not needed cost far more. |
| 3. The balancer still only passes or fails hosts. | In the second run the sale opened on a host with 55%, while another had 82%, and had to move again. Only voters make offers. | Send each node's share with its demand. |
| 4. Where most large hosts are starved, ranking has nothing to choose from. | In the second run five of six fell to 55% or less at times, and the final code has not met such a set. | Hosts with cores of their own. |
| 5. While there is a line, 1% of buyers wait 2 s. | In the first run the median was 0.1 to 0.5 s meanwhile. The last host to be done lost 45% of its CPU, so we suspect that its credits came back slowly. | Trace it first. |

An offer says nothing of free sockets, so a host that lacks them for its charges is not passed over. A tour has not been run with these scripts. [The full size](the-full-size-with-ranking.md) has.
