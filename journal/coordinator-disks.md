# A coordinator whose own disks may come back old (D6)

**Problem.** A ZooKeeper member votes with whatever is on its disk. If two of three saved a claim, and one of those is put
back from an older copy while the other is away, the remaining two elect a leader that has never heard of the claim, and
the same epoch can be handed out twice.

**Proof that a disk is current.** A counter of starts would miss a copy taken during the last run, which is the likely
one. So a member keeps a mark like a node's (D2): its two epochs and last transaction, in the volatile run folder. We
subclass ZooKeeper's transaction log and its peer to move the mark after each sync and before the acknowledgment. Those
classes are public but not a promised interface, so an upgrade of ZooKeeper must pass `EnsembleMemberTest`.

**With a quorum**, a member in doubt sets its data aside and starts empty. With `zookeeper.db.autocreate=false` it has no
vote until the leader has filled it.

**Without one**, our first thought was to start the newest member on its data and the others empty. That cannot work: empty
members do not vote at all, so the newest never gets its majority. Starting all of them on their own data does not work
either, since the two stale ones may elect each other before the newest is heard. So a member in doubt downloads every
other member's copy over a small HTTP port, loads each, and keeps the newest log and the highest promise. It takes a
copy only from a member that had no leader throughout, so nobody can still be counting on something that it acknowledged
before its restart. A new ensemble is the same case with every copy empty, so there is no separate step to format one.

**Limits.** If every disk that held a write is rolled back, as a lone member's can be, the newest copy lacks it. At
first the member only warned of that, which lost data: see [a coordinator that goes back in time](bugs/020-a-rolled-back-coordinator.md). After a power
cut, a member that never returns blocks the rest until an operator names it with `--presume-lost`. An ensemble that
Holdfast did not start has none of this protection.
If no member's disk is left, the coordinator is [rebuilt from the nodes' disks](rebuilding-the-coordinator.md).
