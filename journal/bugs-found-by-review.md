# Bugs found by review

`replication`, `runtime`, `server` and Larkfield were read afresh, apart from their writing, for
lost writes, stale answers, repeated effects, shards that stay shut, crashes and unbounded memory.
Each suspicion was made to happen before it was fixed. The reading found nothing that loses a saved
write or gives a wrong answer. What it did find has one theme: **a bound that holds for each part, and
not for their sum**. The simulator's storms were too short and too narrow to add the parts up.

## A client could crash a node

**Vast, empty shows.** The runtime cannot measure an instance's fields, so it counts what the
constructor read. Larkfield allocated the whole seat map, 1 MB for 4,000,000 seats, having read
nothing. On three real nodes with 512 MB heaps, the 1,323rd `PUT` ended one with `OutOfMemoryError`.
`Seats` now keeps only the pages that are stored. The general weakness remains: see the doubts.

**Descriptors were promised twice.** Clients could take all but 2,000, and HTTP/1.1 calls half. With
`ulimit -n 4000`, 1,990 idle clients and a provider that did not answer, the owner stopped with "its
disk has failed: Too many open files". At a limit of 20,000, a big on-sale comes near this unaided.
Both now draw on one `SocketBudget`, and calls are assured of a few sockets so that clients cannot
stop the payments. The same run then ended with the node serving. (`HttpCallsTest`)

**A burst of watchers of different shows.** The 256 MB bound on views was checked when a watcher
joined, but a view's size is known only when it arrives. 2,500 joiners at once got 1,025 views of
1 MB onto one node. The bound is now checked on arrival too. (`FeedsTest`)

## One shard's trouble shut its neighbours

**Tails with no majority** counted against the node's room for unfolded entries, whether the node
owned or followed them. Four full ones made every other shard answer 429. A shard may now always hold a
sixty-fourth of its own bound. (`NeighbourStoriesTest`)

**Requests at a gate never time out.** An owner with no majority does not step down, and kept taking
requests until they filled the node's waiting room; their clients had long had their 503. After five
silences with no progress it now says that it is not serving, so requests wait at their forwarders,
which have a deadline. The first fix refused them with 429. That is within the contract, but it is the
wrong word, and it turns away a buyer who would have been served a moment later.
(`NeighbourStoriesTest`)

**A follower with a stuck store** took 64 MB for each shard, with no bound for the node: 3 GB for 48
shards. This one was found by arithmetic and not provoked, since the simulator stalls a store only
together with its log. Followers now keep to the owner's rule. (`CopiesTest`)

## Smaller ones

- **Logging could block the loop**, behind a full pipe or a stalled disk, and could keep `Halt` from
  halting. Messages now go through a bounded queue that drops them. (`LogsTest`)
- **A sound store was set aside as damaged** if it had more tables than the process may open. That
  would strike all replicas alike. The test feeds `Diagnosis` RocksDB's message. (`DiagnosisTest`)
- **`GET /metrics` answered 500** while a node stopped: the store closed before the admin port.
  The first test of this failed for the wrong reason, which showed only because it still failed after
  the fix. (`NodeServerIT`)
- **A merge dropped the probe for a full disk**: the class stayed, and nothing started it.

## Doubts that remained

All but the first have since been dealt with, in this order: by [one budget for the heap](one-heap.md) (ede6cb0),
[below](#an-accepted-loss-and-a-disk-that-remembers) (63ce0b8), by a seeded hash (ad1cdfb) and by paging (f909110).

- An object's size is an estimate. An application whose instances hold much more than they read can
  still fill the heap. Evicting on real heap pressure would close this for all applications.
  An empty show is counted as 2.2 KB and takes 4.6 KB (a histogram of 20,000), and the bounds do not
  follow the heap's size, so reads of many different shows could fill a heap of much under 1 GB.
- The node's bounds on objects, views, waiting requests, HTTP buffers and unfolded and retained entries
  add up to more than the default heap of 2 GB. Nothing has filled them all at once, and nothing prevents it.
- After `accept-loss`, a former member may hold folded entries that the shard has given up. It deletes
  them when it sees the record that leaves it out. If it were chosen as a newcomer before it saw that
  record, it would keep them, since a follower assumes that all before its base is common to every owner.
- `VersionTable` probes linearly on an unseeded hash, and clients choose their idempotency keys. Keys made
  to collide would slow that one object. This was not tried.
- `GET /accounts/{account}` has no paging, and a reply may have 8 MB. An account with more tickets
  than that holds gets 500 for ever.

## Found by fuzzing, afterwards

`DecoderFuzzTest` finds every decoder by reflection, so none is forgotten. The codec of stored values answered a damaged
enum with the wrong kind of exception, and reading it then showed that it allocated an array on the word of an unchecked
length. Both are refused as malformed now. Checksums stand in front of it, so neither had been reachable by accident.

## An accepted loss, and a disk that remembers

A follower skips entries that lie before its base, because "what is durable is the same everywhere". After `accept-loss` that is false.
A replica that was removed while it was down, and made a member again before it came back, still held the writes that had been given
up. It was only a suspicion until `AcceptedLossStoriesTest` told the story. The replica skipped the new history's first entries, became
a voter and then the owner, and had lost confirmed holds. With fewer new writes it never caught up, as no snapshot was ahead of it.

A follower now checks one point of each append and snapshot against what it knows to be durable. If they differ, it deletes its copy
and is seeded afresh. Deleting confirmed data on another node's word would also hide a real bug, so the record now keeps the epoch of
the last accepted loss, and a difference that this does not excuse stops the node. We rejected deleting every copy older than that
epoch: it would take the vote from a survivor that merely lags.

## A second reading

After the handover, the claimant's fetch, detours, resting replicas, the store's sieve, direct writes to the log, deletion and backups
had been added, each was read against the rules for a lost write, a stale answer, an early output or a lost wake-up. That found weaker
tests ([the verdicts](history-check.md)), and no bug. It leaves these doubts, none of which was tried:

- A direct write repeats the log's last partial page. As before, that is safe only if a torn sector is wholly old or wholly new.
  Killing a process cannot show this, and only a real loss of power can.
- (Gone with [the sieve](sorted-runs-in-the-write-back.md).) A read that misses a sieve looks through every range deleted in it, and those ranges are not counted in its size. Deleting
  thousands of large objects in one shard within seconds would slow that shard's reads until the next drain.
- A node sends the coordinator one batch at a time, so a change that could never be written would hold up all its claims.
  Only a damaged index of shards by node could cause that.
