# Rebuilding the coordinator from the nodes' disks

Nodes now keep their shards' records on disk. When every disk of the coordinator is lost, `holdfast rebuild-coordinator` gives each
shard the newest record that any node remembers, in a new range of epochs, and the ordinary takeover does the rest. The running
protocol gained one wait: a change of voters is not finished until a majority of the old ones have it on disk. The rules are R1 to R5 in
[the architecture](../docs/protocol.md#rebuilding-the-coordinator).

Later, [a rebuild that missed disks lost data](provisional-records.md). That added R6 and a limit, and shows that the newest record is not always enough.

## The problem

An outside check wiped the coordinator of a healthy cluster. Every write was still on three disks, and none could be read: the nodes
refused a new coordinator, since their folders belong to the old cluster. We had chosen to [write no promise to disk](the-record-is-the-promise.md),
so the disks did not say who a shard's voters were, or which epochs had been handed out.

## The options

These were weighed on paper. Only the last was built.

- **Take the best log of each shard, and choose new voters around it.** Nothing changes in the running protocol. But two intact copies
  prove nothing, because both may be on former voters that never heard of their removal. The only sound test is that fewer than a majority of
  *all* nodes is missing. So two dead nodes among 300 would send every shard to `accept-loss`, and the operator's list of nodes would have to be complete.
- **Back up ZooKeeper.** A backup is old, and an old record is exactly what D6 guards against.
- **Keep the records on the nodes.** The rebuild then needs no judgement of its own about logs or disks. `status`, `declare-lost` and
  `accept-loss` work as they do after a power cut, and each shard is judged by its own voters. It costs a log record and a sync for each change of a
  record, and nothing for a write.

## Why the newest remembered record is enough

It need not be the last one that the coordinator had. It only has to name voters that hold every saved write.

Keeping the records was not enough for that. Say that A owns a shard and is cut off from B and C. A can take the record through C2 and C3 to
the voters A, B and D without another word from B or C, since their old acknowledgments satisfy C3. It then saves writes on A and D.
If both are lost, B and C look like an intact majority, and the loss would be silent. R2 closes this: C3 waits until a majority of the old voters
have synced the joint record. A fence already carries the record, and its answer already follows a sync, so no message changed.

A disk that did not report may hold the newer record that would have told. So its seat is emptied in the rebuilt record, and it counts as lost even if it turns
up later. (Since R6, a second rebuild counts it again if no owner has served in between.) Our first idea was to have such a disk call itself lost when it joins. A second rebuild would have forgotten that, so the fact went into the record.

## Why nodes must restart, and promise

A report must stay true. A running node could be in the middle of a change, so only a node that is waiting for a coordinator reports. It could
still restart against the old coordinator, should that turn up, so it first syncs a promise, as an acceptor does in Paxos.

A promise cannot be taken back. So the command first asks without one, and a rebuild that is refused for a missing node binds nobody.

The reports go through the empty ZooKeeper, and not through the admin ports. The command then needs no list of addresses, and no credential beyond those of `init`.

## Why epochs jump by a billion

An epoch can be claimed without any disk's hearing of it, and one whose disks are all lost may even have been written in. Adding one to the highest that is found
would use those again. Each generation has a range of its own, which also covers run numbers. After a rebuild an epoch takes five bytes in each entry, and not one or two.

## What the checks showed

- **The model** (`spec/rebuild.pml`) breaks without each of eleven rules: see [its bounds](../spec/README.md#the-rebuild). Its first form had not finished after 16 million states and seven
  minutes. A stopped node is only a node that takes no steps, and leaving that state out was one of the cuts that made it finish.
- **Seed 21 found a limit that we kept.** A new disk was given its seat, and the coordinator was lost 0.45 ms later, before any node had heard. With two more of the
  five disks lost, the shard stayed shut. No disk could tell that from a seat that was never given, so shut is right. The simulator's allowance of lost disks
  counted such a disk as lost again when the coordinator went. [It no longer does](bugs/024-replaced-disks-in-a-rebuild.md): the operator accepts the loss, and every write must be there.
- **Seed 2113 showed that a drain must not be carried over.** We first took a node's own disk's word that it was draining. The drain had been undone 37 ms before the loss,
  so the rebuild brought it back, and a shard stayed short of a copy for want of a spare node. A forgotten drain only costs the operator a command.
- **Seeds 871 and 3080 found code that subtracts epochs.** `CrashLoop` counts the owners that died young that way, and took a rebuild for a billion deaths. It then
  accused up to 256 turns of every object, and a few kills afterwards quarantined an innocent show. It now counts from the start of the generation.
- **On real processes,** we wiped all three members under a restored cluster of five nodes that was selling seats, and rebooted the nodes. All 8,291 confirmed holds were there
  afterwards. After a second loss, with two nodes' disks wiped as well, the two shards that had copies on both stayed shut, and the other six reopened.

## Limits

- The cluster is down from the restart of its nodes until the rebuild ends.
- Drains are forgotten. A bar that no disk had heard of is too, and then the command waits for that node until it is named again.
- An old member of ZooKeeper that joins the new ones can win an election, and put the old data back. Nodes that have promised refuse that data, so nothing is lost,
  but the rebuild must be repeated. In our one trial the old member lost the election.
