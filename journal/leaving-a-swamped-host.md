# Leaving a swamped host

**Decision.** An owner that a crowd swamps pauses the shard for up to 1.8 s while it is copied to a larger node, and hands over by itself (`Evacuation`). The large owner replaces both followers at once.
**The show is on a large host after about one second, where it took two to four.** The median wait is back under 100 ms by the fifth second. The p99 is set by the slowest small hosts, and misses its goal. So does the recovery after the owner fails.
[Later runs](hosts-with-no-time-to-spare.md) have newer figures, and found that the feeds in these were too cheap.

## The problem

In [an unannounced sale](an-unannounced-sale.md) the small owner took on 4,000 requests at once, and answered 3,000 a second of 24,600. That left the copy so little CPU that the move took four seconds, and the backlog 24.

## The options

| | |
|---|---|
| Entry nodes close their windows on a surge | Not built. Among 300 nodes, 16 requests from each are already 4,800. |
| The balancer tells the owner to pause | Not built. It needs 100 ms or more, by when the owner has a second's work. |
| **The owner pauses when 256 requests for each core pile up within 200 ms, if a larger node exists** | A pause in vain, as for a crowd of readers, costs that shard 0.6 s, at most once in 30 s. A shard that is too large to copy at once loses 1.8 s. |
| Every shard keeps a replica on a large host | Not built. Nine hosts would hold a third of the fleet's data. |

During a pause each entry node asked every replica about fifty times in the first second. From 300 nodes that alone would swamp them, by arithmetic. Inquiries now back off to ten at most, and a replica tells those who asked when it serves.

## The questions for separate machines

On one machine the move took 0.8 s even before, because there no network shares the owner's two cores. We borrowed machines four times.

1. Does a pause bring the move under 1.5 s, and the backlog under ten?
2. Under the sale, do waves, a longer linger or nicer compilers help the small hosts? Should the large hosts keep their other shards?
3. With the final code, what do the power cuts and a sale with no large host give?
4. On hosts of four cores, what are the waits, and why is a successor slow?

## Every run

Thirty small hosts and three of eight cores had 200,000 other shows at 40,000 writes a second, and after 60 s the default sale with 5,000 watchers. Logs time a step to 0.25 s. "Full rate" is the benchmark's: three seconds with a p99 within 250 ms.
The sets of machines differ more than the changes do, so **only the move's gain is certain.**

| machines | what is new | large owner, s | three large, s | median within 100 ms from second | full rate after | its p99 then, ms | others' p99 before; after |
|---|---|---|---|---|---|---|---|
| earlier | | 4.0 | 8.7 | 18 | 24 s | 131 | 41; 122 |
| first | the pause, both followers at once, [rides](rides-and-waves.md) | 1.3 | 3.2 | 11 | 13 s | 154 | 45; 121 |
| second | fewer inquiries, no other shard moves | 1.0 | 3.1 | 5 | about 7 s | 216, with the trials below | 79; 167 |
| second | the same, but its owner was starved | 2.6 | 5.6 | | never: 6,700 answers a second | | |
| third | starved hosts are avoided | 0.9 | 104 | 5 | never | about 2,300 | 127; 250 to 2,300 |
| third | but are a last resort | 1.0 | 2.0 | 5 | never | about 2,300 | 186; 300 to 1,500 |
| third | others go to owners, and a host is destroyed | 1.2 | 2.9 | 5 | never | 2,130 | 90; 432 |
| fourth | small hosts of four cores | 0.7 | 2.4 | 4 | 4 s | 50 to 160 by the second | 37; 47 to 95 |

The second set's first run had [802 late holds](too-many-resets.md). We failed to keep the verdict of its other run. No other run had a wrong answer.

## The small hosts set the p99

Under the sale a small host has 405 µs in the node and 445 in the network for each background write, and at first 160 of compiling: 1.35 cores, before what is stolen. Equal hosts ranged from 0.7 to 2.0 with that.
In the third set four had no idle time, while others had a whole core. Buyers go to any node, so a few in a hundred then wait for their time-out. Among 300 hosts each would take a ninth as much of the sale.

These took turns within the second set's sale, on the small hosts. 67ab2ad2 has the code. None lowered the p99.

| | node, µs | network, µs | packets | others' p50; p99 |
|---|---|---|---|---|
| as it is | 394 | 475 | 5.07 | 25; 101 |
| nice collector and compilers | 397 | 481 | 5.15 | 22; 145 |
| waves of 10 ms | 400 | 458 | 4.82 | 29; 116 |
| a linger of 4 ms | 365 | 431 | 4.73 | 38; 110 |

We then emptied all three large hosts of other shards. The show's p99 had mostly been 80 to 240 by the second, and was 130 to 720 in the next 25 s. One bad second came just before, so that is a hint and no proof. A rule that kept their shards on the large hosts (ff314fb3) broke what `expect` promises, and was withdrawn with its test. The later runs here had it.
The owner had used 3.3 of its eight cores with all of its shards. So they now stay. **The next thing to try is the reverse: move owners off hosts that have no idle time.**

## A large host that is not

One machine's host withheld four of its eight cores, and granted it 2.5. The show moved there, and stayed for the whole sale at a quarter of its rate, since the node never stalled for long enough to be replaced.
Now a node whose host withholds more than it grants for five seconds is on probation, and hands a swamped shard to a steady equal (`StealWatch`). We have seen the probation on real machines, and that handover only in stories.

**Our first version made a failure worse.** It left the old, small owner as the third replica. When the large owner lost power, the takeover took 15 s, and ended only when that owner was back; we think that the small replica was far behind. 55 requests were given up.
So a large node on probation is now preferred to a small one.

## Power cuts

The large hosts were refused direct I/O, so that a missing sync could show. **Nothing was lost** of 6 million holds and 3 million tickets in the third set's run with both cuts. But **37,678 requests were given up** after 60 s.

| | no answer for | then |
|---|---|---|
| the owner, after 71 s, back in 5 s | it was replaced within a second | 11,000 to 19,000 answers a second for 20 s, and a backlog still after 45 s |
| all three, after 116 s, back in 2 s | 15 s | 37,000 a second when the load ended, 18 s later |

**The successor is the bottleneck, and that is not cured.** Among hosts of four cores, a cut after 31 s stalled the show for 0.6 s. It then mostly answered 6,000 to 20,000 a second for 36 s. Nothing was lost or given up, but one buyer waited 56 s.
Early in that time the successor's turns took 1.0 cores, its collector 1.1, its loop 0.5 and its compiler 0.2, and its host withheld 0.9. Other shards had a quarter of the turns' time, and the show's turns were ordinary ones.
That machine was also called starved, before the sale and again 33 s after the cut, and we thought that it had kept the show. [It had not](hosts-with-no-time-to-spare.md#wrong-guesses). So a slow machine may explain this run, and we have not tried a cut with emptied followers.

## With no large host

On the third set, buyers took a 429 as their answer. The show kept its owner for all 25 s, granted 2,200 holds a second and refused the rest, with every answer right.
It was not steady: seconds had from 900 to 5,400 answers. The other shows' load had not settled beforehand, so their waits say nothing.

## On paper: 1,000 hosts, 10 million objects and ten such sales

This replaces [the earlier estimate](an-unannounced-sale.md#on-paper-1000-hosts-10-million-objects-and-ten-such-sales). No run was made at full size.

| | measured | at that size |
|---|---|---|
| a small host's own 1,333 writes a second | 0.51 cores in the node, 0.56 in the network | about 0.15 more, since hardly a frame finds a ride among 1,000 links |
| its share of the sales | 750 requests a second and 150 watchers add 0.1 to 0.2 cores, and 0.2 of compiling at first | 250 requests and 500 watchers: about as much |
| its 10,000 objects | 1.4 GB with 6,700 | within its heap of 2 GB, or evicted |
| large hosts | 4.4 cores for an owner and 2.8 for a follower, with the network and their other shards | thirty of eight cores |
| watchers' traffic | 72 kB a second each | 36 MB a second from each host, and 290 Gbit/s in all |
| a round of the balancer, on its node's loop | 14 ms for 309 hosts and 60 for 1,030, of which a hot step is 3 and 15; one warm thread here | the same, or twice that on a small host |

That is 2,240 cores, about 65% used. In order, these would break:

1. **The slowest small hosts.** The worst of our 90 needed half as much again as the mean, which at 1.4 cores is more than they have. Over one in a hundred are like that, so they own the p99. Hosts of four cores, or a load balancer that avoids full nodes, would be needed.
2. **The watchers' traffic,** where one stream between these machines carries 50 to 100 MB a second.
3. **The balancer's host,** whose loop stands still for 60 to 120 ms in each second in which anything has changed. It belongs on a thread of its own.
4. **The mesh.** Idle links' pings would be up to 1,300 packets a second for each host, a third more.

## Wrong guesses

- **That the hot show's hosts should be emptied.** They were the only ones with cores to spare.
- **That probation was a harmless preference.** With one large host in each zone, it left a replica where it could not keep up.
