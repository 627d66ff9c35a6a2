# Repair and balancing

[A sale that nobody announced](an-unannounced-sale.md) has since changed how heat is counted and weighed.

**Repair has no master.** Each owner replaces its own voters that have been silent for the grace
period (30 s, twice the pause that we promise to ride out), four shards at a time, those with the
fewest copies first. A newcomer that stays silent is dropped from the plan and shunned for a while,
because the coordinator's word that a node is up is late and says nothing of our link to it.

**The balancer is the first available node of the roster.** A ZooKeeper leader latch was the
alternative. But a proposal names the version of the record that it was made from, and an owner
ignores a stale one, so two balancers do no harm and there is nothing to elect carefully. It also
keeps the balancer inside `replication`, where the simulator runs it.

**One rule covers evenness and hot shards.** A shard weighs one, plus one for each 1,000 writes a
second. A node hands its lightest shards to a fellow voter whose load is lower by more than one and a
half times their weight. A hot shard outweighs any gap, so it stays, and its neighbours leave. We
first sketched a separate rule in which a hot owner sheds its neighbours by itself, but the balancer
would have given them back, and telling it not to was the same report of load.

Every move narrows a gap, so the moves end. Only nodes with a busy shard report, so an idle fleet
costs the balancer no links. It waits for ten quiet seconds after any change to the roster, so that a
restart of every node in turn is not mistaken for a new layout.

## Nodes of different sizes

Under Zipf's law the first of 2 million shows is an on-sale that nobody announced, and no sum of small hosts can help it.
So a node has a capacity, its cores by default, and every rule above counts for each core. Among equal nodes that is the old arithmetic.

It was not enough for the hot shard itself. An idle shard weighs one, which is 1,000 writes a second, so a large host with its 64 idle shards
looks fuller than a small one with a single hot shard. `HotMoves` therefore counts only busy shards, and only ever moves them to larger nodes,
which also makes it end. It changes one seat at a time: replacing all three at once would have the overloaded owner send three snapshots
and five streams. An operator's pin was the alternative. It would be in place before the first buyer, but needs a record of its own and
someone who knows what will be hot.

## Announced load

In the fleet, a show that began on a small host was swamped before it had done enough writes to look hot, and never moved. Counting requests offered would not have helped: they were
lost in the network, in front of the node. So `holdfast expect` lets an operator say what is coming.

It is not a pin. The node that is told reports the figure to the balancer each round, as if it had measured it, and the highest report counts. So there is no new record and no new rule: the
shard moves as a hot one does, its neighbours leave its owner, a lost host is replaced by another large one, and it all lapses by itself. The price is that the announcement dies with the node that
was told; an operator can tell two. On 309 hosts, three shows were each on three large hosts after 4.5 s.

## Commits

b26ad51 has the first rules, for nodes of one size. 63a3104 made them count by capacity.
