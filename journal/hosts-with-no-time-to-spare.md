# Hosts with no time to spare

**Decision.** A host of two cores inlines little, pushes to watchers a quarter as often, and collects less. Requests are gathered only among over 100 senders, and a starved host sheds quiet shards.
On the same machines that more than doubles the small hosts' idle time in a sale, and takes a typical second's p99 from 2 s to 0.3.
**But thirty hosts of two cores still miss the unannounced sale, so we made no run at full size.** They grant all of it, and the slowest one or two set the p99. Hosts of four cores reached the full rate in 3 to 5 s, in all three runs.

## The problem

[The show left its swamped host](leaving-a-swamped-host.md) in a second, and the sale then had a p99 of 154 to 2,300 ms. We knew that some small hosts were full, and not of what.
So each machine now noted its CPU, steal and retransmissions every second, and each thread's time on and waiting for a core every third.

## The questions for separate machines

On one machine no network shares a node's cores, and nobody withholds them. Thirty small hosts and three large ones are the least at which a host has the fleet's neighbours.

1. Second by second, what do the hosts that set the p99 lack: CPU, heap or packets? And what does a successor lack after a power cut?
2. With real packets, what do fewer pushes, gathering and a larger heap each gain? What does a destroyed host cost the other shows?
3. Does the resulting code carry the sale on other machines? Do nice compilers help its first seconds, and a larger heap a successor? What happens with no large host?
4. On a slow set of machines, do nice compilers or a load balancer that heeds `/health/spare` save the sale?
5. The slowest hosts are still compiling when the sale begins. Does less inlining, or the first compiler alone, leave them more time?
6. With the final settings, on a new set: the sale, a destroyed host, no large host, and then hosts of four cores.
7. Does the frozen code pass among hosts of two cores? One run decides whether we go to full size.
8. The first run passed and the last did not. On the same machines, are the new nodes better or worse than the old? And what does a destroyed host cost where the others have room?

## Old and new on the same machines

Thirty hosts of two cores and three of eight had 200,000 other shows at 40,000 writes a second, and after 60 s the default sale with 5,000 watchers, for 30 s. The runs took turns. Every answer was right, and nothing was given up.
"Full rate" is the benchmark's: three seconds with a p99 within 250 ms. A *typical* wait is the median of single seconds, from the tenth on.

| | 76b804e6 | 3482f6d7 |
|---|---|---|
| full rate after | 26 s; never | 15 s; never |
| the sale's typical p50, ms | 64; 66 | 23; 20 |
| its typical p99 | 2,044; 1,864 | 265; 355 |
| the other shows' p99 before it | 64; 116 | 40; 73 |
| their typical p99 during it | 499; 375 | 159; 287 |
| a small host's cores in the sale: node | 0.85; 0.89 | 0.68; 0.71 |
| of those, the second compiler | 0.21; 0.21 | 0.03; 0.04 |
| the young collector | 0.09; 0.09 | 0.05; 0.05 |
| the loop | 0.19; 0.19 | 0.23; 0.23 |
| network and all else | 0.66; 0.63 | 0.66; 0.65 |
| stolen | 0.26; 0.26 | 0.14; 0.20 |
| idle | 0.22; 0.20 | 0.51; 0.44 |
| idle on the fullest host | 0.02; 0.05 | 0.08; 0.06 |

**That is also the profile of what is still missed.** Machines differ by a factor of two, and the slowest has no idle time: its loop runs for 0.2 s in each second and waits for a core for 0.65.
Buyers go to any node, so one such host has 3% of them, and the p99. Half of a host's work is the network's tunnel, which carries some 17 MB a second to its watchers.

## Each change

| | what it gained by itself | kept |
|---|---|---|
| **Little inlining** below four cores | Ten hosts had it while ten did not. Since the run before, their idle time rose from 0.21 to 0.39 cores, and the others' went from 0.26 to 0.24. The loop takes a sixth more, and all but the compiler about 4% more, so a fleet that has long been warm loses by it | yes |
| The first compiler alone | The last ten went from 0.39 to 0.45, but their loop took half as much again, and their feed twice as much | no |
| Nice compilers on small hosts (29eba255) | Worse. The code stayed cold, and the other shows' typical p99 went from 0.9 s to 2.0 | no |
| **Pushes a quarter as often** with one feed thread | In turns of four seconds (6e77c67d): p50 from 74 ms to 53, and p99 from 1,917 to 799. A watcher's median lag is now 130 ms | yes |
| **No gathering** among 33 | In turns: p50 from 53 ms to 33 in one run, and from 34 to 26 in another, where the owner paid 0.2 cores. Gatherers were two more chances to meet a full host. That 300 senders get 32 gatherers is arithmetic only | yes |
| Heaps of 4 GB, and 8 on large hosts | The young collector fell from 0.08 cores to 0.025, and the owner's from 0.41 to 0.10. It is a setting, and we did not dare to change every node's footprint without timing its start and its idle memory | no |
| **A soft limit of 1.75 GB** in the same heap | Half of that gain on the mean, and none on full hosts, where a collection takes 3 s. Not timed alone | yes |
| **No snapshot from a smaller follower** | A small follower had taken 3.5 s to seed the large ones. The owner takes 1 to 2, and 3 to 4.5 in two runs | yes |
| Every full host sheds shards (61fb7a50) | **Harmful.** All were full at times, and made about 1,000 handovers in 100 s. A slow one that got its shards back had cold code, and collapsed | no |
| **A host that loses a quarter of its CPU sheds** | One that lost 0.8 cores kept 0.1 to 0.5 idle, and had no more slow answers than most. One that lost 1.2 could not carry even its buyers. Not timed alone | yes |
| Shedding onto large hosts | **Harmful.** Two starved large hosts gave their shards to the show's owner, which then had 1.3 idle cores and not 3 | no |
| A load balancer that heeds `/health/spare` | It avoided seven starved nodes, which filled the next slowest. The p99 stayed at 1.8 s | |

## Every run

Each number is one set of machines. Sets 1 to 3 had three load machines of six cores. We then spread the same load over nine of four, because one of the three had lost two cores to its host, and its network had filled.

| set | what is new | full rate after | typical p50; p99 | audit |
|---|---|---|---|---|
| 1 | 957e62d9, and a power cut | 5 s | 32; 106 | [90 late holds](too-many-resets.md) after the cut |
| 2 | equal settings, all full hosts shed, variants in turns | 94 s | 89; 2,097 | [3 late approvals](an-approval-in-the-network.md) |
| 2 | fewer pushes throughout, large heaps | 8 s | 29; 115 | right |
| 3 | no gathering, stricter shedding, the soft limit; a host destroyed | never | 49; a minute | 9,611 given up by that load machine's fault, we think; one stuck watcher |
| 4 | nine load machines; a host destroyed | never | 37; 2,286 | right |
| 4 | nice compilers, fewer cohorts | never | 54; 2,253 | right |
| 4 | `--route spare` | never | 38; 1,786 | right |
| 4 | three kinds of compiling | never | 31; 1,880 | right |
| 4 | little inlining on all | never | 25; 2,154 | right |
| 5 | the same; a host destroyed | never | 82; 1,294 | right |
| 5 | no large host | | | right |
| 5 | no shedding onto large hosts | 20 s | 33; 287 | right |
| 6 | **four cores** | 4 s | 13; 37 | right |
| 6 | four cores, large heaps on large hosts, power cuts | 3 s | 23; 45 | right |
| 7 | 3482f6d7, the run that was to decide; a host destroyed | never | 38; 1,778 | right |
| 8 | the four runs above | | | right |
| 9 | **four cores**, 3482f6d7; a host destroyed | 5 s | 25; 79 | right |

Typical waits end before a run's fault, and on set 6 begin with the fifth or sixth second. Set 4 had a host that got 0.65 of its two cores.
**The first run, with the old code, was the best on two cores.** Its machines were good ones, and its feeds were cheaper, as follows.

## Two mistakes of the benchmark's

- **Each node had its own provider's URL.** A relay whose settings differ from the owner's applies no pushes, and fetches the whole view once a second. So in this and all earlier fleets two thirds of the hosts pushed far too little, and a watcher's median lag was 436 ms.
  We saw it because the feeds' CPU followed the owner from zone to zone. All nodes now have one name for the provider, which makes the sale harder.
- **A watcher waited for ever on a destroyed host,** and the audit called that wrong. By reading, its handshake was unacknowledged, and TCP then sends no probes. It now gives up after the same 8 s. Four later destroyed hosts left none, one of them before that change.

## Hosts of four cores

| three runs | goal | |
|---|---|---|
| before the sale: buyers' p99, ms | 20 | 52; 30; 34 |
| the gate's, at most | 10 | 50; 15; 15 |
| full rate after, s | 10 | 4; 3; 5 |
| the sale's p99 from then | 50 | 51.5 over 56 s; typically 45; typically 79 |
| the other shows' meanwhile | 1.5 times | 47; typically 28; typically 45 |

These hosts have cores to spare, and the tail comes with steal: in the first run two of them lost 1.5 and 1.9 cores. Lingering and shedding are the only cures that they have had.

## A destroyed host

| | two cores | four cores |
|---|---|---|
| the other shows' longest wait at surviving nodes, in the takeovers | 1.3 s; 2.0 s, as before them | 0.64 s |
| their typical p99 there: before; afterwards; during repair | 431; 258; 545 and 834; 287; 374 | 45; 31; 37 |
| nearly all replicas made anew, after the grace period | 6 s | 3 s |
| the last change of replicas | 16 s; 18 s | 25 s |

**Over all buyers the p99 is 2 s until the run ends.** The sale's buyers are browsers with no load balancer, so 3% of them keep trying the silent host and wait out their time-out. No node can help that.

## Power cuts

The large hosts were refused direct I/O. Nothing was lost or given up in either run.

| the owner's power is cut | set 1 | set 6 |
|---|---|---|
| the show stalls for | 0.6 s | under 0.8 s |
| its p99 is as before after | 41 s | **2 s** |
| the successor's collector, cores | 1.3, without a break | 0.2 |

The second had a heap of 8 GB, small hosts of four cores, a younger show, and the day's mends to resets and to a backlog's reads. **We do not know which of those cured it, and have not cut the power with today's defaults.**
When all three replicas then lost power for 2 s, the show answered nobody for 16 s, and the longest wait was 36 s.

## With no large host

The show kept its owner, granted 3,360 holds a second, and refused 20,300 requests a second. From its eighth second it gave 3,300 to 6,300 answers a second, and as few as 1,700 before. The other shows' p99 went from 354 ms to 733.

## A write's cost

We did not repeat [its measurement](rides-and-waves.md). One count over 32 of set 7's 33 hosts, large ones included and just as the load had reached its rate, gave 486 µs in the node, 582 in the network, 83 stolen and 3.1 packets.

## On paper: 1,000 hosts, 10 million objects and ten such sales

This replaces [the earlier estimate](leaving-a-swamped-host.md#on-paper-1000-hosts-10-million-objects-and-ten-such-sales). Nothing here was run with over 33 nodes.

| | measured | at that size |
|---|---|---|
| a small host's own writes | 0.53 cores in the node, 0.56 in the network, 0.12 stolen | up to 0.3 more: large hosts take less of them, and hardly a frame finds a ride |
| its share of a sale | 750 requests a second and 150 watchers add 0.27 cores | 250 requests, but 500 watchers of ten feeds, each of which it must follow and encode: 0.7 cores or more |
| a sale's large hosts | 4.4 to 4.9 cores for the owner, whose turns fill one; 3 to 3.9 for a follower | thirty of eight cores, with larger heaps |
| gatherers | not measured | 32 for each sale, so a third of all hosts, at about 0.15 cores each |
| watchers' traffic | 110 kB a second each, with newcomers' maps | 55 MB a second from each host, and 440 Gbit/s in all |

**So two cores would not do.** It needs 1,000 hosts of four and thirty of eight: 4,240 cores, a little over half used. In order, these would break:

1. **The feeds.** Every host would fold all ten sales' changes, and send as much as one stream between these machines carries. Sending each show's watchers to a tenth of the hosts would cure the first.
2. **Hosts that lose CPU.** Most sets of thirty had one or more, which is over one in a hundred, so they own the p99 unless a load balancer avoids them.
3. **The balancer's loop,** which stands still for 60 ms in a round, and the coordinator, which tells every node of every handover.
4. **The mesh,** with up to 1,300 pings a second for each host.

## Wrong guesses

- **That the handover from a starved host had not fired.** The old log shows it 0.3 s after the verdict. The verdict came late, and now takes three seconds and less steal.
- **That moving owners off full hosts was the next thing to try.** It helps only while the others have room.
- **That a longer interval between pushes was pure gain.** It made eight cohorts of two, each of which encodes every change. They are two again.
- **That a minute's load warms a node.** Slow hosts were still compiling two minutes later, which is much of what made them slow.

## What we would try next

A full host could send its watchers away, and fail `/health/spare` for being full, not only starved. And heaps could follow the machine's memory.
