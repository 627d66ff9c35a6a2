# Upgrading Holdfast itself

**Decision.** A build has a range of link versions and a range of stored formats. A connection uses the newest link version that both ends have.
The stored format is one number in the coordinator, which rises only when every node runs a build that has the next and an operator says so.

## The problem

An upgrade across one merge, done as the documents said, left a node that could neither join nor go back. It raised its folder's format on opening it, and only then found that its peers refused its links.
`status`, asked of that node, took the two healthy ones for dead and advised `declare-lost`.

## Where a node says what it runs

| option | why not |
|---|---|
| in the census, over the links | It is silent in the one case that matters. |
| a lasting znode for each node | A build that does not know of it leaves it stale. Tying it to the run needs a second write, and a peer that starts between the two takes the node for an old one. On paper, that deadlocked a new cluster's first start. |
| **the end of the session's ephemeral znode** | Chosen. It cannot be stale, earlier builds ignore the extra bytes, and their absence identifies such a build. |

The price is that nothing is known of a node that is down. So `finish-upgrade` wants every node running or declared lost, which an operator should want too.

## Races

- **A node rolls back while the upgrade is being finished.** The write checks the version of every node's registration, and a starting node reads the format again after it has registered and before it answers a peer. One of the two sees the other.
- **A node of a new name joins on the old build at that moment.** No check covers it, but it watches the format and halts. It has no shard yet.
- **The coordinator is rebuilt.** Each node raises the number to that of its own folder as it joins.
- **A backup spans the switch.** It is labelled with the format that the nodes report after the pin.

Link versions need no operator, since nothing of them outlives a connection.

## What is tested, and what is not

`RollingUpgradeIT` compiles a next build with both ranges one longer. Under load it upgrades, rolls back, upgrades and finishes, and sees the old build refused with its disk untouched.
The two builds differ in what they agree on and in how they mark folders and backups. No frame or row differs, because no second version exists yet.
The first change to a frame must branch on the result of `Packet.readPreamble`, and the first to a row on `Releases.format()`.
