# When a node is cut off: health probes and watchers

**The decision.** A node is cut off when it has heard fewer than half of its peers for two seconds, and that leaves one of its shards without
a majority. Its peers are the voters of its shards, itself included, less any that were declared lost. While it is cut off it fails `/health/ready` and
`/health/spare`, closes its watchers' connections, and refuses new watchers with 503 (`Reachability`). Peers now include a dozen other voters: see the last section.

## The problem

Both probes said only that the node had started. A partitioned node passed them, so a load balancer kept sending it buyers. Its watchers kept
an old seat map, because a relay sits out failed probes in order to outlive a change of owner.

## The options

These were weighed against the cases in `CutOffStoriesTest`. Only the last was built.

- **Probes or requests have failed for some seconds.** One shard without an owner would then fail every node that has a client of that shard.
- **The coordinator is out of reach.** Owners serve without it, and its outage would fail every node at once.
- **The node hears nobody.** Two nodes of five that hear only each other would pass.
- **Most of the node's shards lack a majority.** For those two nodes, about half of the shards have both of them as voters, so the verdict would be a toss.
- **The node hears a minority of its peers.** Copysets span zones, so a node's peers are all in the other zones, and one dead zone can be more than
  half of them. Every shard still has its majority then, which is the reason for the second condition.

A node with no replica gets no heartbeats. It judges by voters from across the map, and pings them. Silence is counted in the node's
own checks and not in time, so a node that wakes from a pause blames nobody. A node that hears but is not heard needs no rule of its own: its peers
drop a link that is silent for two seconds, and then it hears nothing either.

## What it misses

A node cannot tell dead peers from a partition. So the survivors of a dead majority fail their probes too, although they may still serve a few shards.
And when a cluster splits into exact halves, neither half counts as cut off, and watchers of the other half's shards wait as they would for a takeover.

## What changed in the checks

The simulator and `holdfast check` both held that a node never closes a watcher's connection unless it has itself been struck. The simulator now
allows it of a node that has been cut off since the watcher connected. The check allowed it when faults struck two nodes in the last ten seconds.

A review found both too loose. The simulator now demands that a watch has ended if, and only if, its node has been cut off since it was admitted. The check records
who could not hear whom (`Silences`), and excuses a drop only if more than half of the nodes were silent towards that one at one instant of the connection's last five seconds.
A silence counts [from the signal](bugs/the-check-dated-a-kill-late.md) that began it.

## Wrong guess: a node's own shards are a fair sample

With five nodes in three zones, a node shares shards with only three of the other four. When two such nodes were cut off together, each heard exactly half of its
four peers, and both passed for healthy for the whole minute of the test, with 15 of 24 watchers stale. Our story had tried one pair, in a cluster where everybody shared a shard
with everybody. With three shards on five nodes, eight of the ten pairs went wrong, and in one a node of the majority counted itself cut off.

Counting exactly half as cut off would have failed every node of an even split, and left the sample as biased as it was. So every node now does what one without a replica
did: it adds voters from across the map, about twelve, and pings those from which it hears nothing. In a small cluster that is every voter. The shard without a majority may be any
in the map. We thought of pinging the others only once a peer falls silent, but a copyset that is cut off whole has no silent peer. The cost is up to about 25 pings a second from each node, which we did not measure.
