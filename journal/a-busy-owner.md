# A busy owner is not a dead one

**Decision.** A voter that has lately stalled lets an owner on [probation](probation.md) stay silent for 3 s, and not 0.6, unless a steadier voter doubts that owner (`OwnerWatch`). A closed link still counts at once.

## The problem

Three nodes were left one core each, and one show was offered 16,000 holds a second for a minute. In two runs it changed owner six and eight times, and in the second it granted nothing for 20 s.

We had expected heartbeats that waited in full links, or logs that counted as stalled. A trace showed neither. The owner's own loop went 0.3 to 1.8 s between two ticks, and so sent no heartbeat.
Within seconds of each takeover, the new owner's loop did the same. The flood follows the shard, so no takeover could help.

## Options

| option | verdict |
|---|---|
| Count appends as heartbeats. | Not built. A loop that sends no heartbeat sends no append either. |
| Stretch the silence for any owner whose heartbeats have been late. | Not built. A starved host would keep its shards while its followers were well. |
| Be patient if the owner and this voter have both stalled. | Built first. Two starved voters then kept a shard from a third that was well. |
| **The same, unless another voter doubts.** | Kept. |

## Result

With the third option, one run had two changes of owner, and granted 134,000 holds during the flood, where the first run had granted 66,000.
That run also had a loop whose ticks no longer wait behind its tasks, so we do not know what each change gains alone. For 15 s around its takeovers it still granted under ten holds a second.
All of these runs shared their cores with builds. In the simulator, 30 stalls of whoever is the owner cause at most three takeovers (`StarvationStoriesTest`).

**The price.** For about a minute after all of a shard's voters have stalled, an owner on probation that hangs is replaced in 3 s.

**Left.** An owner whose heartbeats are on time is replaced only once its entries wait 3 s for a majority (`Lag`). We did not change or time that.
