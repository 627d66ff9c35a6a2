# Repair and balancing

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
