# What a restore must prove: every chunk, every jar, and what became of a lost shard

**Decision.** A sealed shard opens only when one tenure has logged every chunk of its backup. Every node follows the coordinator's
history of schemas. In a restored cluster, `accept-loss` reports what the shards did and does not predict it. A search on real
clusters found all three faults.

## A shard opened with part of its backup

The search suspended `restore` in the middle of a shard, wiped the shard's disks, accepted the loss and resumed. The shard served
7,296 of 10,000 rows, and the command reported success. We had assumed that the command would see any change of owner as a failed
request and start the shard again. It does not if it is asleep, and the same node owns the shard afterwards.

| option | why not |
|---|---|
| the command names the epoch in which it began | It leaves the proof with the command: the node still cannot tell that a chunk was skipped |
| a count of chunks in the shard's own rows | It would let a restore resume after a takeover, but adds a row to every entry, which `open` must remove |
| **the tenure counts the chunks, and each request says how many came before it** | chosen |

A log that has a tenure's opening entry has all of that tenure's earlier entries, so the count needs no storage. A takeover sends the
shard again from its start, as it always did. The command had a second fault of the kind, which we found by reading: it counted a
shard as done for good once it had opened it. It now ends only when one survey finds every shard open.

## A backup forgot a jar

A node copied the history only at its own start. So a jar that had run on one node was known to that node and the coordinator, and
a backup asked neither if the node was down. The restored cluster then admitted a jar that renamed a cell, whose data read as empty.

Asking the coordinator is not enough, because a backup must work without it and a rebuild has none. So each node also watches the
history and saves every change. A rebuild writes the union of the nodes' copies, so it had the same hole and has the same cure.

That left one gap, [which was closed later](bugs/a-jar-was-forgotten.md): a jar was forgotten if no other node heard of it, and then both its node
and the coordinator were gone.

## `accept-loss` promised a copy that was of no use

It said that shards go on from the best copy whenever some copy had a log. But a copy from before the end of a restore is discarded,
and its shard opens empty, or stays sealed if it had never opened. The census cannot see that. We considered keeping the position of
the opening entry in the coordinator, but a rebuild loses that note. So the command waits up to 30 seconds for the new owners and asks
them. A shard's origin now has the epoch in which it was emptied, to tell this loss from an earlier one.
