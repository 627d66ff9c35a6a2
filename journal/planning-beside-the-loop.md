# Planning beside the loop

**Decision.** The balancer copies the map on the loop, and makes its plan on another thread (`Plan`, `Sideline`). Links still ping as before.

**It is built at 78980ac9, and is not part of the product yet.** The quick tests of the simulator and of replication passed before `Clearing` joined the plan, and only the analysers and the map's test since.
Still to run: those tests again, the long seeds, `ExpectIT`, `HealingIT` and `RehearsalIT`. No real cluster has run it.
[At full size](where-the-time-goes.md#what-stands-in-the-way) the balancer later cost its loop 0.09 cores, so it waits.

## The problem

The balancer is one of the serving nodes, and each of its rounds read the whole map on the loop. Among 309 hosts that took 0.29 cores, and every request of that node waited for a round's end.

## What the loop is spared

These are the medians of 21 rounds, in ms, for a cluster with one busy shard and three new nodes. They ran in this order in one JVM, so the first rows are of cold code, as a balancer's mostly is.

| shards; nodes | the plan, which the loop used to make | the copy, which it makes now |
|---|---|---|
| 64; 5 | 7.1 | 0.004 |
| 1,024; 33 | 13.9 | 0.010 |
| 4,096; 309 | 11.6 | 0.016 |
| 16,384; 1,000 | 43.8 | 0.038 |

**What that does to the buyers' waits was not timed.**

A plan may now be stale when it is sent. That needed no new rule: a proposal could always be delayed, and an owner declines one that names another version of its record.
One plan is made at a time, and news that comes meanwhile brings on the next. In the simulator a plan takes 5 ms, and a pause or a crash may fall within it.

A hot shard's steps go the same way. Keeping those on the loop would save a hand-off, but they need the same draft of the whole map.

## Not built

- **Choosing replacements beside the loop.** `Repair` does that on each owner, and only after a loss.
- **Pinging only neighbours and links with work.** A link pings after 750 ms without a packet, and closes after a minute without a frame. At the fleet's full load each link carries about four requests a second each way, so by arithmetic few ping.
  A link that did not ping would find its peer dead only with the next request, which would wait two seconds for that.
- **Acknowledgments that ride.** Replication's [already do](rides-and-waves.md). The bare ones that are left are TCP's own.
