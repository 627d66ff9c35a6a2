# A hot show goes to its best host

**Decision.** Each voter of a busy shard says what share of its cores it could give. A takeover, a planned stop and an evacuation all go by that one number (`Ranking`).

## The problem

Hosts were passed or failed. [A stop chose the worse of two failed hosts](bugs/a-stopping-owner-chose-the-worst-host.md), and [a takeover a fresh copy](bugs/a-fresh-copy-took-over.md).
[An owner with a quick gate never failed](bugs/a-starved-owner-with-a-quick-gate-kept-its-show.md), however far behind it was.

## The design

- **The measure** is what the node could have: its own use and the idle time, less the part of all wishes for CPU that the host refuses (`CpuShare`). Its own load cancels out, so an owner and a follower compare.
- **The offer** is the lower of the last quarter of a second and the mean of about twenty (`Supply`). It loses 30% for a recent stall, 20% for a fresh copy, and 20% for each other busy shard that the node owns. A node that warms up, stops or lacks disk offers next to nothing. These factors are judgment, and were not tuned.
- **A takeover** compares the offers that came with the voters' doubts. All then rank by the same numbers, and nobody waits for a dead host. A voter that is a fifth better claims even if it lacks up to 256 entries, and fetches them as a late candidate always could. Rule T3 is untouched.
- **An evacuation** adds up the work that the best voter would have done beyond the owner's, less a fifth, while a crowd waits. At 0.6 s of work it leaves. So an owner with 45% leaves a whole host after 0.6 s, one with 70% after 2.6 s, and one with 84% never.
- **No move undoes another.** An owner is judged by its present share, and an heir by its worst. One that has left offers no more than it then had for 160 s, and is on probation, which keeps the balancer away. The balancer's move to a larger node is declined if that offers less.
- **A snapshot** waits for the owner's backlog, for up to 4.8 s. It does not wait if a majority needs it, or if it leads to a larger node.

## The options

| | why not |
|---|---|
| Rank by the wait for a core, or by the gate | Both follow the node's own load, so an owner always looks worse than its followers. |
| Rank quiet shards too | A dead node's shards would all go to one host. [Shedding onto large hosts](hosts-with-no-time-to-spare.md#each-change) did that, and was harmful. |
| Send offers with heartbeats | Two voters could rank by different numbers, and each wait 400 ms for the other. |
| Let the best log take over, and then hand over | That is two cold starts, and twice the calls in doubt. |
| Slow a snapshot that is under way | The shard grows meanwhile, so it would only take longer. |

None of these was built.

## The question for separate machines

On one machine no host is worse than another unless we make it so, and no tunnel shares a node's cores. So: **among 33 hosts that lose CPU unequally, is the sale at its full rate within 10 s after its owner is starved, is stopped, or loses power?**
And does the show then stay where it is? 33 are the fewest at which a host has the fleet's neighbours. The same run tries the scripts for the full size.
