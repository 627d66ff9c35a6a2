# Calls wait in one place

## The problem

All rules of fairness among calls are in `Slots`, as shares of a destination's concurrency. When a service allowed fewer connections than that, calls waited below those rules, in `Pool`.
[A backlog](bugs/new-charges-never-get-past-a-backlog.md) and [hanging refunds](bugs/hanging-refunds-take-the-charges-connections.md) then went before new charges, and [admission heard nothing](bugs/paused-owner-starves-its-successors-charges.md).

## The design

- **The transport reports its capacity:** the connections that were open when a further one was last denied, by the service or by the node's budget of sockets. `Slots` shares that out.
- **Attempts that were handed over before the limit was known are recalled,** and go back to their places. That counts as no failure.
- **Capacity rises only on evidence.** While calls wait for a slot, the pools now and then dial until they are denied again. A limit that is not met for a minute is forgotten, and so is one of no connections, which is an outage.
- **An object whose new calls would wait over half a second refuses writes** (A7). Those calls then keep their places for ten seconds or more. Sent to the backlog after one, as otherwise, they would be passed by the holds that were granted next.

## Options that were weighed, and not built

| option | why not |
|---|---|
| Priorities in the pool's queue | A second copy of every rule, and admission would still not hear. |
| Let the limit grow back with time | Hanging calls take whatever is presumed, and keep it for a time-out. |
| Refuse by the age of the oldest waiting call | It reacts too late. At twenty times the capacity, half a second's holds take ten seconds to charge. The queue's length, times the service's time for each, is known at once. |
| Refuse in `CoDel` | That refuses reads too, and throttles the entry nodes. |
| Close idle connections at once at a full service | A node with a backlog would take them all, and quiet nodes would have none. |
| Refuse at the declared concurrency or rate too | An author who sets those has chosen to queue, and bounds that queue with `backlog`. Programs that use calls as a buffer would break. It was [later built](bugs/holds-were-granted-beyond-the-concurrency.md) for calls with short time-outs. |

## Costs and limits

- One kind of call got seven eighths of a service's connections, where it had all. It [now borrows](bugs/pools-without-connections-never-grew.md) most of the rest.
- While a limit is known, each new connection waits a round trip and 20 ms, in case the service closes it.
- The node's own fixed bound, of half its sockets for a destination, is not reported as a capacity. It was at first, and two cases that sell a burst on a small heap then had holds refused. Below that bound, calls still wait in the pool.
- Nodes do not share a service's connections fairly. Each keeps those that it uses.
- A7 goes by an object's own waiting calls. A crowd of objects with one call each is not slowed.
