# Placement by machine

Placement knew only zones. With three machines of four nodes and no `--zone`, 120 to 150 of 192 shards had a majority on one machine, depending on the nodes' names. With a zone down, repair left each majority in one zone, and `status` said only "full strength".

## One rule

A copy's `Crowding` is the pair (other copies in its zone, other copies on its machine), compared in that order. Repair takes the least, no move of the balancer makes it worse, and `ReplicaMoves.spread` lessens it. `Copysets` keeps its bound for each zone and sorts by machine within that, since a second bound could leave nobody to choose.

Machines are compared across zones too. The first design compared them only within a zone, for the sake of several zones on one host. That is not needed: where all share a machine, every choice ties.

The spread outranks an even load, as it always has for zones. Of three machines, the smallest has a copy of every shard.

## What names a machine

| default | |
|---|---|
| the host name | Each container has its own, so the commonest way to run many nodes on a machine would stay unprotected. Cloned machines often share one. |
| **a hash of the kernel's boot id** | Chosen. It changes at a reboot, but so does the registration of every node there. Until they are all back, repair may double up on that machine, and the balancer then undoes it. |

Neither sees through virtual machines, and those resumed from one memory image share a boot id. `--machine` is for both. No container was run.

## Where it is kept

| option | |
|---|---|
| `zone/machine` in the zone's text | An earlier build takes each pair for a zone. In mid-upgrade its balancer could put two copies in one real zone. |
| a new format | Nothing would be spread until `finish-upgrade`, and then each node would have to register again. |
| **after the last field of each znode** | Chosen, for the registration, the founders and the bulletins. Earlier builds stop reading before it, and see plain zones. |

Logs, links and a rebuild's reports do not carry it. A node whose machine is unknown counts as having its own, which is how it was placed before.

An earlier build drops the machines from what it writes. So they may be unknown while it is the publisher, and a later publisher sees the difference and issues them. A `drain` that an earlier build serves drops that node's machine until its next start.
`status` shows such a machine as `?`. It [once showed the node's name](bugs/status-showed-a-name-as-a-machine.md).

## Telling the operator

`Majorities` feeds `status`, two gauges and `HoldfastMajorityInOnePlace`. It is not a trouble, because any trouble changes the exit of `status`, and a cluster on one machine could then never be restarted in turn. A cluster with one zone is not warned about that zone, or every default cluster would be.

## Two faults of the balancer

- **It stopped early beside a large zone.** It tried only the 32 emptiest nodes, and those may all be in a zone that has a copy of every shard. Uneven machines would have made that common. Now it tries the emptiest of each zone and machine too. With 60, 20 and 20 nodes and ten newcomers, the grown zone stayed uneven, and now ends within one replica.
- **The ninth hot shard had no weight,** since a node reported eight. It now adds any others that are hot at its share of the traffic, up to 64 in all. Reporting 64 always would make each report of a large cluster that long, as nearly every shard there reaches the least rate.

## Measured

The classes alone, with three replicas. A round is `Draft` and `ReplicaMoves`, on a busy machine. Each range is of three alternating runs, each the median of nine rounds.

| nodes | shards | majorities on a machine, before | after | round before, ms | after |
|---|---|---|---|---|---|
| 3 machines of 4 | 192 | 150 | 0 | | |
| 100 machines of 10 | 16,000 | 13,066 | 0 | 56 to 76 | 31 to 39 |
| 1,000 machines in 3 zones | 16,000 | 0 | 0 | 67 to 92 | 33 to 39 |
| machines of 60, 20 and 20 | 1,600 | 1,576 | 0 | 2 to 4 | 20 to 34 |
| zones of 60, 20 and 20 | 1,600 | 0 | 0 | 320 to 465 | 25 to 42 |

The first version took 337 ms for the uneven machines, on a loop that serves: each receiver that could take nothing judged every giver's copies afresh. They are now judged once a round.

Six real nodes of f19c17e4, with 48 empty shards, were restarted in turn as three machines of two. Both builds' `status` read both builds' nodes on the way. All 48 shards had a majority on one machine, and none had three seconds after the balancer began. With one machine killed, `status` and the gauge showed 48, and none once it was back. One node was then rolled back, and rejoined.

With machines left out of `Crowding` and `Copysets`, 8 of 200 seeds break `COPIES_SPREAD_OUT`. Seeds share machines only for placement: no fault strikes a whole machine.
