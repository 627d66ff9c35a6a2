# Sieving the folds

[Sorted runs](sorted-runs-and-prefix-filters.md) have since replaced the sieve.

## The problem

At 20,000 paid holds a second, the store's thread took 45% of a core on each replica, and RocksDB's flushes
and compactions 30% more. Three quarters of that thread went to inserts into the memtable. Yet most of those
keys were dead within a quarter of a second: a call, a timer's two rows, a page of seats, a hold not yet paid.
A fold covers 20 ms, so collapsing each by itself left 12 of a hold's 16 changes.

And every six seconds, the gate's wait jumped from 2 ms to 15 or 20, for all shows at once.

## The jumps were deletions

We blamed the writes of flushes and compactions. A small program synced a log while another did one thing at
a time to the same disk (ext4, mounted with `discard`). The slowest sync, in two rounds:

| meanwhile | ms |
|---|---|
| nothing | 0.6, 0.5 |
| 64 MB written, and sent to the disk 256 KB at a time, as the store did already | 0.5, 0.5 |
| 32 MB written, and synced at the end | 12.5, 12.2 |
| a file of 64 MB deleted | 11.5, 11.7 |
| the same, cut shorter by 1 MB at a time | 0.6, 0.8 |
| 32 MB, by 4 MB at a time | 1.0, 1.3 |

So dead tables are now cut down by 2 MB at a time.

## Fewer keys

Longer folds would have collapsed more, but a new owner must fold its backlog before it serves. So folds stay
short, and go into a hash table for each shard, a `Sieve`, which readers look at first. A generation of sieves
goes to RocksDB in one sorted batch, on another thread, when it is full or a checkpoint asks ([or it is ten seconds old](bounded-scans.md)). Installs, drops
and checkpoints ride in that batch, so a crash still loses only a suffix.

A key that was put and deleted within a generation might still be in the database, as changes do not say what
they replace. But a queue's rows are neighbours, so one seek shows that thousands of them need no tombstone.

Synthetic holds of 16 changes at 60,000 a second, in microseconds of CPU for each. One run each, side by side
on a busy machine, before the sorted runs below:

| | keys written | folding | draining | flushing | compacting | kept up |
|---|---|---|---|---|---|---|
| no sieve | 12.0 | 16.0 | | 2.9 | 4.2 | no: 47,000 |
| generations of 16 MB | 11.0 | 4.2 | 11.7 | 2.6 | 2.3 | yes |
| of one checkpoint, 64 MB of log | 4.2 | 5.2 | 4.9 | 1.8 | 2.1 | yes |

**Wrong guess: a small table would do.** At that rate 16 MB fill in the 200 ms that a payment takes, so nothing
had died yet. A generation is now a thirty-second of the heap.

In a real `onsale` at 59,000 holds a second, on a quiet machine, folding took 33% of a core, draining 50%,
flushing 16% and compacting 53%. So no thread is full before about 110,000. That rate has not been run.
At 20,000 the first two take 14% and 22%, which together is only a little less than before.

**Wrong guess: scans are rare, so they may look through the whole table.** A new owner makes several before it
serves, and a handover of the hot show then took hundreds of milliseconds. Keys are now also kept in sorted
runs, which a scan merges only as far as it reads. That moved a few percent of a core from reading to writing.

## Compaction

Three stores ran side by side for a minute, at about 58,000 holds a second.

| | compacting, µs a hold | written in all |
|---|---|---|
| in levels, from four tables | 4.4 | 1.9 GB |
| from eight | 3.3 | 1.6 GB |
| universal, from eight | 3.3 | 1.6 GB |

We stayed with four, which also finds a damaged table sooner.

**Not tried:** writing tables ourselves and ingesting them, which would save the memtable and its flush, but
needs a second path for small batches; column families; other memtables; and the disk capped at 1,000
operations a second, under which the show had fallen behind.

## Commits

903c9d1 cuts dead tables down. The design without a sieve lasted until 935afda, whose scans looked through the whole
table until c23767c. 2937253 compacted from eight tables, and 9992fbd went back to four.
