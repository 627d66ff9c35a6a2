# Sales that fall behind

Developers found these by benchmarks. None lost a write. Each has an entry of its own, and [the manual](../../docs/performance.md) has the present figures.
The scripts are in [open/slow](../../faults/outside/open/slow).

| what showed | now | record | script |
|---|---|---|---|
| Among 309 hosts the sale collapsed when its owner lost half of its cores, and 272,328 requests were given up. | **Narrowed.** Busy shards go to the best host, and one later run kept up. No owner was starved in it. | [before](../where-the-time-goes.md), [after](../the-full-size-with-ranking.md) | |
| Among 111 hosts neither a sale nor a tour reached its full rate. | **Open.** Feeds cost less, but it was not run again. | [the tour](../where-the-time-goes.md#a-tour-of-ten-among-111-hosts), [feeds](../folding-for-few-watchers.md) | |
| The full sale collapsed on a host that was short of CPU. | **Narrowed.** It keeps up in most runs with a third taken, and not with half, or with ten whole cores. | [a starved sale](../a-starved-sale.md) | `a-sale-collapses-on-a-short-host.py` |
| After a provider's outage of 30 s, it was not back in 45. | **Open.** | [room to catch up](../room-to-catch-up.md#after) | `a-sale-stays-down-after-an-outage.py` |
| After a paused owner, ten seconds without a majority, or a surge, thousands of buyers gave up. | **Narrowed** for the first two. | [connections](../connections-for-a-show-that-is-behind.md), [in turn](../the-speed-work-judged.md) | `a-sale-stays-down-after-a-lost-majority.py`, `a-sale-stays-down-after-a-surge.py` |
| After two deaths, a new owner with the first one's watchers lacked sockets for its charges. | **Open.** The contract lets no node send those watchers away. | [coming back](../coming-back-from-a-fault.md) | `a-sale-lacks-sockets-after-two-deaths.py` |
| A cold cluster on half of two cores left buyers unanswered. | **Open.** | [two cores](../a-cold-cluster-on-two-cores.md#what-is-left) | |
| Behind a proxy with few connections nobody is shed, and the wait outside grows. | **Open.** | [a small pool](a-crowd-waits-outside-a-small-pool.md) | |
| A starved node with no outputs was not found starved. | **Fixed** in `StealWatch`, and not measured. | [the cures](../where-the-time-goes.md#the-cures) | |

What is only slow has no file here. Each line of [the known issues](../../docs/known-issues.md#a-correct-application-can-be-slow) links to its entry.
