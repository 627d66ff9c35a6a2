# A sale that nobody announced

**Decision.** Nodes count writes where they enter, and tell the balancer of a surge at once. Each step of a hot shard's move follows the last without waiting for a round.
Everything else that the balancer does follows only lasting changes.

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
  A count of twice the usual, and ten more, is reported within 50 ms. What an operator announces is not added up, since two nodes may have been told.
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

- **A snapshot that survives a takeover.** The new owner's store is at another entry, so it cannot go on with the old one's rows. The copy now begins 0.1 s into the sale and takes 0.4 s, which is less than a takeover needs. One that is installed is kept.
- **Replacing all three replicas at once.** The swamped owner would send three snapshots. One at a time, the large owner sends two of them.

## The question for separate machines

On one machine a packet is cheap, and no queue lies in front of a node. Both collapses in the fleet were in that queue. So: **does the show leave a two-core host whose network is full, at 20,000 holds a second, before that host is taken for dead?**
And what do the other shows, a destroyed host and a power cut cost meanwhile? Thirty small hosts and three large ones are the least at which a host has the fleet's sixteen neighbours.
