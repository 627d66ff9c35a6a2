# The operator's commands

**They go through a node, and not to ZooKeeper.** The records alone cannot say why a shard is shut: that
depends on what each disk is worth, which only its node knows. A node already has the census, the map and a
session, so `status` works with the coordinator down, and each order is checked against a census of its own.
The price is that nothing can be ordered while no node runs. Nothing would happen until one did, either.

**`accept-loss` is made hard to misuse.** It touches a shard only if every voter has answered or is barred,
a majority of them is lost, and no owner can seed them again. It names no shards, so it cannot name a wrong one.
The confirmations are also demanded by the admin routes, so that a stray `curl` does nothing.

**It will not go on with one copy.** When a three-node cluster loses two, the quick way is a record with one
voter. But nothing would grow it back, and "saved" would quietly mean one disk. The operator must add a node
first; a seat that is still empty stays with the barred node, and repair fills it when it can.

**The operator's word can be wrong.** We refuse to bar a node that answers or has a session, and a barred node
that wakes up stops itself when it next hears from the coordinator. Neither is a proof, which is why D4 asks.

**A full disk went unnoticed.** The test expected an owner with a full disk to give its shard up, and waited two
minutes in vain: the log overwrites files that it made earlier, so a quiet node needs no new block for a long time.
It would have found out at the next on-sale. A node now writes a small file each second, and stops if it cannot.

## `calls`

Doubt has no time limit, so an operator needs a way to see such calls and to end one. The list is gathered over the links, as that of `parked` is.
The orders of `parked` do not wait for the owner, and so a mistyped id would look like success. An order about a call therefore waits for the owner's outcome (`CallOrders`).
Having the command ask the owner's own admin port would have needed no new frame, but every other order works through one reachable node. We did not build that.
The alert is on a count, so a service that breaks a few attempts all the time raises it too, although each of its doubts is short.
