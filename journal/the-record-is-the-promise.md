# The record is the promise

## The problem

A voter that promises an epoch must never take an entry from an earlier one. The usual way is to
sync the promise to disk before answering. But our disks may come back empty or old, so a promise
on disk proves nothing, and rule D1 has each node read its epochs from the coordinator at start.

## The choice

If D1 is needed anyway, it is enough. Every epoch is in the coordinator before anyone is asked to
promise it, so a fresh read covers whatever was promised. We write no promises at all. A replica
keeps the newest record that it has seen, from whatever source, and that record's epoch is its
promise. Roles follow from the record too: a node becomes the claimant when it sees its own run in
it. So an unknown outcome of a compare-and-set needs no special case in the protocol.

Learners are in the record as well (`planned`), which costs one more compare-and-set for each
change. In return, a copy exists exactly while the newest record names it, a late "delete" cannot
exist because there is no such message, and any successor can finish a change.

The price: a node cannot start while the coordinator is down. Running nodes carry on.

## A wrong guess

We first thought the read at start was all. It covers the shards that the node belongs to then. Take
a node that was removed from a shard and has restarted since: a deposed owner shows it an old record,
in which it is still a voter, and it would start a new copy and give that owner a majority. This is
BookKeeper's bug in which a fence was deleted with its ledger. Keeping a tombstone would not survive
an empty disk. So a node starts a copy only after reading that shard's record fresh.

## Since then

Nodes now do write their shards' records to disk, but only so that [a lost coordinator can be rebuilt](rebuilding-the-coordinator.md).
A starting node still takes its promises from the coordinator.
