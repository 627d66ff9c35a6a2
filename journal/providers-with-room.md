# Providers with room, and thousands of shards

An independent test of the latest fixes to calls and to repair, at 5785be22, against 353c4c5f and 2d95dd09. Up to five clusters shared four cores, on a machine with a load of about 90.

**Found:** [a provider that refuses each call's first attempts shuts a sale](bugs/refused-attempts-shut-a-sale.md). That file has most of the failed runs. These are the others, one run each, of [providers-with-room.py](../faults/outside/open/slow/providers-with-room.py):

| paid of 1,000 in each 10 s | 353c4c5f | 5785be22 |
|---|---|---|
| `pending 0.9` | | 66, 65, 186, 113, 133, 209 |
| `flaky 0.7` | 218, 924, 958, 961, and 152 expired | 649, then all, and none expired |
| `mixed 0.95`, in which all paid at 2d95dd09 | 688, 931, then all | 428, 945, then all |
| the same with 2,000 buyers in each | 629, 1,875, all | 978, 1,478, 1,970 |

The last two are [the refusals at a slow opening](bugs/a-stall-got-buyers-refused.md), and the fixes made no clear difference to them.

A throwaway script had the provider refuse every charge of half of 200 shows, and then of 1,000. In the first 10 s, 128 of 511 and 25 of 489 buyers of the *other* shows got 429, and none later. At 353c4c5f none did.
The likely cause is that an object's first 16 refusals now always count. It was not followed up. The provider got twice as many attempts as before.

**What held.**

- `cold 1`, where a connection's first call takes a second longer, was not taken for a limit: all 8,000 paid.
- With d7dc30aa, `a-provider-sheds-its-surplus.py --shows=100` had 2,408 paid and none late.
- [throngs.py](../faults/outside/throngs.py), with 4,096 shards: all 6,458 holds outlived a pause, an empty disk, a kill while a new node filled, and a kill of all. Full strength was back within 45 s each time.

**Runs that the scripts spoiled.** Eight asked for a cluster of one node, which the launcher refuses. The first of `throngs.py` went through its faults, but its buyers had crashed when no node was up, so it had no verdict.

**Not reached.** The clients' greeting was only read. Nor were HTTP/2 providers tried, hanging refunds, faults beside a full provider, or 8,192 shards and more, where the census and the balancer differ.
