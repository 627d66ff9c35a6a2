# What is kept in ZooKeeper, and how a thousand nodes read it

**Problem.** Safety needs little of the coordinator: compare-and-set on a shard's record, and one fresh read at start
(D1). But every node also wants the whole map and roster, to forward in one hop. In an early measurement, 1,000 clients
reading 16,000 records one by one would have taken about 300 s; from sixteen pages it took 0.24 s.

## Unknown outcomes

A lost connection in mid-write was common in every failover that we tried, so it is the ordinary path.

- A record's version is its znode's version. Every attempt at one change names the same version, so at most one can
  succeed, and the answer is simply the record once it has moved on.
- A read is fresh only after a write *in the same session*. Curator's retry policies repeat single calls, perhaps in a
  new session, which would quietly break that. So Curator keeps the connection, and we repeat whole sequences.
- A registration carries a random token, so a run that lost its reply recognises its own write and is counted once.
- A record found older than the one being replaced means that the coordinator has gone back in time. The node writes
  nothing and says so. It cannot notice if the rolled-back coordinator has since counted up to the same version.

The tests put a relay in front of a real server, and cut the connection just before or just after a chosen write.

## The map

Options:

1. Each writer updates the page that holds its record. There is no special node, but all nodes contend on a few znodes,
   and a crash between the two writes leaves a page wrong for good.
2. One elected node rewrites each page that has changed. A lost node's shards can lie in every page, so everyone would
   read the whole map again after each failure.
3. One elected node writes the pages rarely, and between times one small znode of all that has changed since.

We chose 3, and later [mended it](#a-slow-coordinator-must-not-be-given-more-work). With 1,000 registered nodes and 16,000 shards, a joining node made 49 requests and read 431 KB. When 16
shards then changed hands, a bystander made one request and read 499 bytes. That was one run with two live
clients. We also tried 1,000 live clients in one process, against three members, on a busy machine: all had joined and claimed
their shards after 19 s, and all knew the whole map after 27 s. That shows that it works at this size, not how fast it is.

The price is that the map goes stale for one session time-out, 6 s, when the publisher dies. Nothing waits for it: each
node watches its own shards directly, and a forwarder can read one record fresh. A restarted node evicts its own dead
session rather than wait for it, which is why the election is a single znode and not Curator's latch.

The publisher also places a new cluster's shards, because a thousand nodes need not all do so. It writes down the list
of founders first, so a successor computes the same placement and finishes it.

**A paused member.** ZooKeeper's client stays with a paused member until its read time-out, 4 s, and a takeover would wait
as long. So a claim that has no answer after 250 ms is also sent on spare sessions: to two members at first, and then the next every 400 ms
(`SpareSession`). Both copies name the same version, so at most one writes. Replacing the main session was the alternative, but it
carries the node's presence and watches, and a slow ensemble would then be asked for the whole map again by every node. The
idea cut such a stall to about 2 s in the early measurement; the stall has not been timed since it was built.

## A slow coordinator must not be given more work

On three two-core members, a start of 1,000 nodes [stalled](the-fleet.md) with a third of the shards unowned. We never isolated one cause.
We went through everything that grows when the coordinator is slow or much is changing, and removed it all.

- **The map.** After every 256 changes the pages were written anew, and every node read them: 431 MB for each edition, from members that
  move 65 MB a second. So did every change of publisher. Changes now go out as numbered issues, of which 64 are kept. A node reads each change
  once, and the pages only when it starts or has missed more than that. A new publisher reads what was issued, and issues the difference.
- **Claims.** Each was its own read and transaction, and all were in flight at once. A node now has one batch in flight (`Petitions`),
  so a start is about 1,000 transactions and not 16,000, and batches grow as the coordinator slows.
- **Spare sessions.** Each waiting node opened a new one every 400 ms, and each is a write. First claims now use none, and others back off.
- **Followers.** They claimed a new shard after 4 s, even though its first voter was up and in the queue. They now wait a minute for one that
  they can hear. This is the only one of the four that the simulator can show, since it replaces the whole client of ZooKeeper.

## Commits

bcfbcbf has the first map, with its one znode of changes, and a transaction for each claim. b77c7eb replaced both.
Options 1 and 2 were never built.
