# A restore is bound to one cluster, and that cluster begins with the backup's schemas

**Decision.** `init --restore` writes the backup's history of schemas in the same transaction as the cluster's settings, and `restore`
no longer sends it. Every request of a restore names the cluster, and the command believes only that cluster's nodes. A search on real
clusters found both faults.

## Jars were admitted before the history arrived

A cluster that was made for a backup began with an empty history, and so admitted any jar. `restore` then checked the jar of the one
node that answered it, and merged the two histories. A jar that has once been admitted is always admitted, so that upgrades can be
rolled back. So a jar that renamed a cell got past the check by running on the other nodes, or by having run before the restore. The
cell then read as empty.

| option | why not |
|---|---|
| `restore` asks every node to check its jar | It misses a node that is down, and a jar that ran earlier |
| the history keeps each jar's declarations and retirements, and `restore` checks them all | The history grows with every jar, and one mistaken start spoils the cluster for good |
| the merge drops the earlier admissions | Histories merge only because they never shrink. A node's copy would bring the admission back |
| **the cluster begins with the backup's history** | chosen |

We built only the last. It leaves one check, at a node's start, and removes a route from the admin port. An operator who has the
wrong jar starts the nodes again with the right one, and no longer needs another cluster.

## The command followed the addresses to another cluster

The search wiped a cluster during a restore, and made another on the same addresses. `restore` had checked the cluster once, at its
start. It took the open shards of an ordinary new cluster for its own work, and exited with 0 although 0 of 6,000 rows were there.

Requests used to name the backup, which two clusters can share. They now name the cluster, whose settings fix the backup. A node of
another cluster counts as one that did not answer, since it may only have taken a dead node's address. If the admin port that the
operator gave belongs to another cluster, the command stops. `accept-loss` uses the same survey, and so has the same check.
