# A sale that nobody announced

**Decision.** Nodes count writes where they enter, and tell the balancer of a surge at once. Each step of a hot shard's move follows the last without waiting for a round.
Everything else that the balancer does follows only lasting changes. Among 33 machines the show is on a large host after two to four seconds, and **its backlog is gone after 21 to 24, where we wanted ten.**

## The problem

At 7a7a7a1, among 309 hosts, such a sale got 1,400 answers a second of 20,000, and reached a large host after 200 s. Owners measured heat, and a swamped owner gets little done.

By 50e0631e it was worse than we knew. Heat was counted in log entries, and since [turns share entries](batches-as-the-unit.md) a show with 20,000 holds a second writes one or two thousand.
No shard was ever hot. Nothing had noticed, because no test ran the balancer on real traffic.

`bench/fleet.py` now shows it on one machine: twelve small hosts that share eight cores and have only the first compiler, three hosts of two cores each, 400 holds a second on other shows, and then a sale of 4,000.
Half of that fleet's replicas are on its large hosts, and in our first run the show began on one. So the script picks a name that begins with none.

| one run each | 50e0631e | with the move |
|---|---|---|
| on a large owner; on three large hosts | never | after 0.8 s; 2.3 s |
| a second's p99 stays within 250 ms from | not within 20 s | the third second |
| p99 of the whole 20 s, ms | 5,079 | 385 |
| refusals | 52,880 | 0 |

## The design

- **Demand.** A node reports its eight busiest shards each second, and the balancer adds them up. Among 300 nodes a sale is 67 requests a second at each, so the threshold is a node's share of a hot rate.
  A count of twice the usual, and ten more, is reported within 50 ms. It is counted over 200 ms: over a whole second, the calm before a sale diluted it, which `HotMoveStoriesTest` caught. What an operator announces is not added up, since two nodes may have been told.
- **Glances.** The balancer looks at new reports every 50 ms, and at a hot shard whenever its record changes. A hot move no longer waits for ten calm seconds, which a large roster may never have.
- **Two weights.** A hot move goes by the latest rate, since it only leads to larger nodes and so cannot go back and forth. Evening out goes by a weight that rises after three rounds, falls after ten, and ignores changes of under half (`Weights`).
  So neighbours do not flee a host that the show is about to leave, and buyers who repeat themselves for a second move nothing.
- **A node's busiest shard is never handed to a node that is no larger.** It would only have other neighbours.
- **A shard weighs one more for each 250 writes a second**, where it was 1,000. A fleet's ordinary shard has 83, and weighs one. By the old scale a sale shared its large owner with 30 other shards.

## The balancer went round in circles after a kill

Small shards changed owner every second, for as long as the dead node was on the roster. It looked empty, so each round gave it shards, which their owners declined.
But the draft had counted them as gone, and gave those owners real shards in their place, which the next round took back. Now a node that gives in a round takes nothing in it.

## Wrong guesses

- **That the first placement caused the 4,500 planned moves** of that run. On the same 309 hosts it causes 26. What is left are the 2,900 takeovers, each of which is later undone, and weights that wavered.
- **That the first median within 100 ms means the full rate.** The old build met that after 10 s, with a p99 of 2 s. The benchmark now asks for a p99 within 250 ms.

## Not built

- **A snapshot that survives a takeover.** The new owner's store is at another entry, so it cannot go on with the old one's rows. The copy now takes 0.4 to 1.6 s, and no owner was taken over meanwhile in any run. One that is installed is kept. A show that is large before it is hot would still start over.
- **Replacing all three replicas at once.** The swamped owner would send three snapshots. One at a time, the large owner sends two of them.

## The question for separate machines

On one machine a packet is cheap, and no queue lies in front of a node. Both collapses in the fleet were in that queue. So: **does the show leave a two-core host whose network is full, at 20,000 holds a second, before that host is taken for dead?**
And what do the other shows, a destroyed host and a power cut cost meanwhile? Thirty small hosts and three large ones are the least at which a host has the fleet's sixteen neighbours.

## What they showed

Thirty hosts of two cores and three of eight had 200,000 other shows, and then the default sale with 5,000 watchers, which is the fleet's share for each host. Each column is one run, 60 to 80 s after the load began on new nodes.

| | first | second | third |
|---|---|---|---|
| what changed | | later code, nothing else moves meanwhile, small hosts linger 2 ms | half the other load |
| other shows' writes a second | 40,000 | 40,000 | 20,000 |
| on a large owner after, s | 3.6 | 4.0 | 2.0 |
| on three large hosts after, s | 9.4 | 8.7 | 4.9 |
| answers at the offered rate from second | never steadily | 6 | 4 |
| full rate, with no backlog, after | never | 24 s | 21 s |
| its p99 from then, ms | | 131 | 80 to 440 by the second |
| requests given up | 2,126 | 0 | 0 |
| the other shows' p99 before; until then; afterwards | 133; 305 | 41; 254; 122 | 42; 348; about 120 |
| takeovers that nobody asked for | 0 | 0 | 0 before the faults |

**So the answer is yes: the show leaves in time, with one change of owner.** The rest is missed. The first two runs differ in several things, so we do not know which made the second hold.

- **Each second on the small host costs about six more.** It answers 3,000 a second, and the large one has only a quarter to spare: its turn's thread is 85% busy at the sale's own rate. Ten seconds need a move within 1.5, or a faster turn.
- **The move is slow because its host is full.** In the second run the copy began 1.1 s after the sale, and took 1.5 s. Buyers put 4,000 requests in front of that host before any window closed, and its gate waited a second.
  Entry nodes know their own surge and the owner's size, so they could close their windows at once. That is the next thing to try.
- **The small hosts set the p99 afterwards.** Each takes 750 of the sale's requests a second, nine times its share among 300. The median one had half a core left and the worst none, and a compiler took up to 0.3.
- **The first run's balancer made it worse.** The swamped owner handed twelve shards away and took as many back a second later, and the seats that the show had left set off four copies of other shards.
  Now nothing else moves for four rounds after a hot shard's step, and gaps of a few seats wait while any shard is hot. The second run still had 91 handovers, which emptied the large owner.

Without a sale, 285 s at full load had one planned move and no takeover.

## With no large host

On one machine, six small hosts that shared six cores were offered 20,000 holds a second for 25 s, by buyers who took a 429 as their answer. The show granted 7,500 a second, refused the rest, and gave no wrong answer.
It kept its owner, whose other 15 shards left. It was not steady: single seconds had from 5,000 to 14,000 answers. The other shows' p99 went from 21 ms to 150, on those same cores.

## The power cuts

In the third run the large hosts were refused direct I/O, so that a missing sync could show. **Nothing was lost** of 3.9 million holds and 2 million tickets, and no request was given up within its patience of 60 s.

| | no answer for | then |
|---|---|---|
| the owner, started again after 5 s | 0.7 s at most | Its successor owned other shards too, and mostly answered 10,000 to 20,000 a second for 23 s. The backlog was gone after 43 s |
| all three, started again after 2 s | 14 s | It had reached 13,000 a second when the load ended, ten seconds later |

**The audit found 91 late expiries with no cause of doubt.** The four that it shows are abandoned holds from the 30th second, which were still held two seconds after their time, and were then paid. That was before either cut.
The show never stalled then, but the audit cannot see a stall of the calls' thread alone, which would put those charges in doubt. [Such a stall was later seen to give the same picture](one-thread-that-stalls.md).

## On paper: 1,000 hosts, 10 million objects and ten such sales

- **Small hosts** would each take 250 of the sales' requests a second, a third of what they took here, on top of the 1.1 cores of their own load. That fits in two cores.
- **Large hosts.** An owner took 2.5 to 5 cores, and a successor that is busy recovers slowly. So each sale wants three hosts of eight cores with little else: thirty in all.
- **The watchers would break first.** Half a million took 72 kB a second each at this rate, which is 36 MB a second for every host, where one stream between these machines carries 50 to 100.
- **Then the mesh.** With 1,000 links hardly a forwarded request shares a packet, and each needs a bare acknowledgment of its own.
- **Then the balancer's host**, which is a small one. It would get 1,000 reports a second, a quarter more packets, and reads 16,000 records on its loop for each step of a hot move. We have not timed that.

No run was made at full size.
