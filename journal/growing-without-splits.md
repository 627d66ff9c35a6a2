# Growing without splits

**Problem.** A cluster's shards are counted when it is made, and no more nodes than shards can own anything. One that was made with 64
could never use a sixty-fifth host, and a restore refused any other count. Taking many shards from the start was no cure, since
[idle ones were dear](idle-shards.md).

## Online splits are given up

They were designed, and the design was modelled. A split would be a takeover: one transaction of the coordinator replaces a shard's
record with its children's, and each replica forks its own copy. An exhaustive search of three voters found no lost write in 76 million
states. It was never built, for these reasons.

- **Its size.** About 3,000 lines and as many of tests, among 73 files that pass a shard's number. Maps, cursors, placement, repair,
  rebuilds, backups and the simulator's oracle all take the count to be fixed.
- **Its place.** It changes what an epoch, a copy and trust mean, on which the promise that no write is lost rests. The model left out
  replica changes, five voters, snapshots, crashes inside a fork, and the rules D7 to D11, which were found later.
- **A flaw that was found only by reading.** The design let siblings share one space of the store. But request keys are aged by deleting a
  whole kind of row, so one sibling would have erased the other's live keys.
- **Others' record.** TiKV, CockroachDB and YugabyteDB each have several published bugs in this step: a message that reaches a child
  before the split does, a voter that has left the parent, a repeat that reaches the child as a new request.
- **What it would buy.** No object gets faster, since one object is one shard's whatever the count. It only spares a cluster that has
  outgrown its count one planned stop.

Two cheaper things give the same growth. Idle shards cost nothing, so a cluster can start with many. And a restore can multiply the count.

## Multiplying in a restore

A shard is `hash * count / 2^64`, so with a multiple of the count each new shard lies within exactly one old one. That is why no other count
is taken: a shard with two parents would need their generations of keys, their ages and their epochs reconciled.

Nearly every row carries its object's hash, and goes with it (`Offspring`). The exceptions:

| rows | what is done |
|---|---|
| the directory | Its hash follows the type. |
| the head's lists of replays and withdrawals | Each entry goes with its object. Copied, it would load that object in a shard that is not its own. |
| the keys' generation, age and dates; the last lasting epoch | Copied to each child. They are as true of a part. |
| the count of epochs | Each child counts on from its parent's, so its objects' messages and calls keep rising numbers. |

Siblings then give out the same numbers, which is harmless: a receiver keeps a mark for each sender, and a call's key has a random series.

| where to divide | |
|---|---|
| On the nodes | Each chunk would go to every child's owner, and old nodes would have to know how. |
| While sending, by reading the parent once for each child | It needs no room, but from 64 to 4,096 shards reads the backup 64 times. |
| **Into a temporary folder** (`Multiplication`) | It reads the backup twice, and needs room for a copy. The result is an ordinary backup, so loading and resuming are unchanged. |

Formats before 6 kept timers and outboxes by shard. They are restored as they are, which converts them, and a new backup is multiplied.

**Tests.** The simulator's workshops are backed up in one storm, and restored into two to five times the shards in another. A real backup of
format 6 goes from 3 shards to 48.
