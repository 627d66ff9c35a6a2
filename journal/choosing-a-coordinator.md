# Choosing a coordinator

**Problem.** Something must hand out each epoch once. If safety rests only on its compare-and-set and on fencing at the
replicas, it is off the path of a write, and need not be fast. But 1,000 nodes must be able to use it at once.

**Options.** Any of the three would do for safety. Only ZooKeeper was measured.

- *Ratis* is a Java library. The state machine, snapshots, sessions and watches would all be ours to write.
- *etcd* reads fresh by default, but is a separate program in Go.
- *ZooKeeper* (chosen) has sessions and watches, and runs from the same jars as a node. A read is fresh only after a
  write, and a member whose disk is old can form a stale majority. We had to
  [work around the first](coordinator.md) and [mend the second](coordinator-disks.md).

Before any code was written, three members of ZooKeeper 3.9.6 and 1,000 clients shared six cores on loopback, with
16,000 records of 96 bytes. One or two runs each:

| | |
|---|---|
| compare-and-set of 1 record, and of 16 (p50 / p99) | 1.15 / 1.72 ms, and 1.33 / 1.79 ms |
| 1,000 clients each claim 16 records at once | 119 to 164 ms |
| 1,000 clients learn the whole map, record by record | about 300 s, estimated from 10 clients |
| the same from sixteen pages | 0.24 s |
| a write's stall when the leader is killed, or paused: default settings | 0.9 to 4.0 s, or 11 s and more |
| the same with tight settings | 0.5 to 3.1 s, or 1.6 to 6.0 s |
| paused, tight, and a new session on the next member after 400 ms | 1.6 to 2.1 s |

So the map is published in pages, the members run with tight settings, and a slow claim tries another member.
A session time-out of 3 s caused expiries, and one of 6 s did not.

**A wrong guess.** Those figures made a start of 1,000 nodes look easy. On three two-core machines
[it stalled](the-fleet.md), with a third of the shards unowned.
