# Healing many shards

**The problem.** With thousands of nearly empty shards, [a new disk took minutes to fill](bugs/waiting-snapshots-filled-the-loop.md), and the pace rose as fewer were left.
An owner that was seeding a member never rested, and all began at once. So every tick walked them all, while two parts were read at a time, each step behind a tick.

**Decision.** A node brings up at most 512 copies on any one other node at a time (`SnapshotQueue`). The other owners rest, even those whose shards are shut.

- A place lasts until the new disk has its seat, so a slow coordinator slows the queue, and is not flooded.
- A place comes free after 3 s without a seeding, so a coordinator that is away stops nothing for good.
- Places are counted for each receiver, so one that has stalled holds up no other.
- A shard that somebody waits for has 512 places more. An inquiry about a shard that is not served says so, and so does a write or a read that waits for a majority. Without those places it could wait behind 512 large copies.
- Learners do not queue. Repair and the balancer already bound them, and a hot shard's move must not wait.

| rejected, by reasoning | why |
|---|---|
| Make the walks cheaper. | That leaves the square, with a smaller factor. |
| Let every place lapse after some seconds, so that large copies block nobody. | On a starved node the copies under way would pile up again. |
| Send many small snapshots in one message. | It needs a new frame, and the time is already linear. It is the next step if 65,536 shards must heal within a minute. |

**Measured,** with three nodes and their coordinator on four cores, and only the quick compiler. Each is one run.

| | 2d95dd09 | now |
|---|---|---|
| 16,384 shards after `accept-loss` | 12 a second; over 15,000 shut after 98 s | a steady 310 a second; all open after 62 s |
| 24,576 shards, one new disk | 2,111 to 12,183 short after 130 s; reads stalled for 7 to 19 s | full strength after 41 s; no object went 5 s without an answer |

## A drain

Repair read the whole map several times in each round, five times a second, to begin at most 64 moves. So a drain's work grew with the square of the shards too. This was found by reading.
One survey now serves a round for each 1,024 shards, unless it runs out, or the roster or the missing nodes change. Smaller clusters are surveyed in every round, as before.
It costs a voter that is left behind during a large drain up to that long a wait, 13 s with 65,536 shards.

| 16,384 shards, four nodes on four cores, one run each | before | now |
|---|---|---|
| replicas moved in 46 s, of about 12,300 | 8,400 | 11,100 |
| a lone read's median, in each ten seconds | 51 to 174 ms | 21 to 29 ms |
| the slowest read | 1.3 s | 3.1 s, which was not traced |

`LargeDrainStoryTest` has a survey that outlasts its round. It shows that a drain still ends, and nothing of the gain.

## Not done

Nothing was run with 65,536 shards. With 32,768 on four nodes that shared four cores, reads waited up to 4 s with no drain under way, and `drain` exited with 1 twice. The one message that we kept said that only one node would be left, though all four ran. It was not traced.
