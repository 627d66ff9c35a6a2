# Snapshots that freeze nothing

[Catching up from disk](catching-up-from-disk.md) has since replaced this design.

## The problem

A hot show has a million holds and takes 20,000 more a second. A new replica needs its state, which
takes many seconds to copy, and the entries written meanwhile.

## Options

These were weighed, not measured.

- **Freeze the state, send it, then send the log since.** Someone has to keep that log: the rate of
  writes times the length of the copy. A throttled copy of a hot shard overflows any bound, starts
  again, and never ends.
- **The same, with the log streamed alongside.** Now the receiver keeps it, and the sum is the same.
- **Copy the keys range by range, and apply the entries as they come.** Our log carries changes and
  not commands, and no change depends on what it replaces. So an entry can be applied to a copy that
  is only partly there.

## The choice

The third. Each part holds the entries folded since the last part, and then the next range of keys as
it stands after them. The store does folds and reads in order, so that is exact, with no RocksDB
snapshot held open. Neither side keeps more than four parts, however hot or large the shard.

The receiver builds this beside its old copy, which goes on being a witness in takeovers until the
last part replaces it in one step.

A replica that is only a little behind needs none of this: nodes keep nearly a fifth of their heap in folded entries
in memory while someone lags. We do not read old entries back from the write-ahead log. That would
need an index and would let one slow follower pin the log of every shard on the node.

## Pace

Only the copied keys cost repair credit. Charging for the entries too would let a hot shard outrun
its repair again. Both sides pay, the receiver by holding back its receipt, and live writes use the
credit first, down to a floor of half.

## What real runs changed

**The first rate, 32 MiB/s, was no throttle at all.** Repair costs CPU for each key, in the receiver's store and
later in its compactions, and Larkfield's keys are tiny. With twelve nodes on one machine, the other shows' p99 went
from about 30 ms to between 250 and 2,300 ms for the 25 s that it took. So the default became 12 MiB/s.

**A floor does not make a repair end.** A shard can grow faster than any floor, and the hot one took 66 s even at the
old rate. Now each byte of entries that a transfer carries pays for a byte of keys, so the copy always gains on the
shard. A part may also hold 2 MiB of entries and not 256 KiB: at 16 MB/s of writes, most parts had no room for keys.

**A shard that waits for the copy is not throttled.** If an owner fails while its other follower is being seeded, the
new owner has no majority until that is done.

**128 MB of entries was 7 s of a hot show**, less than a restart or the pause that we promise to ride out. It is now a
fifth of the heap.

## What separate machines changed

**12 MiB/s was a cure for the test rig.** Twelve nodes on one machine paid for each other's repair. On a machine each, repair at that
rate did not show in the p99 at all, and took 105 s. We had blamed the hot shard and its single part under way. It was done after 28 s.
The last to finish were ordinary shards: with three zones, a lost node's 48 replicas can go only to the three other nodes of its zone,
16 each, and the owners that shared its copysets are few as well. So the pace is one node's credit. The default is now 40 MiB/s, and
four parts are under way at once; we changed both together, and do not know what the second is worth alone.

## Commits

b26ad51 has the rate of 32 MiB/s, 2937253 that of 12, and ede6cb0 that of 40, with four parts under way. The two designs
that freeze were never built.
