# The write-back keeps sorted runs, and drains them as tables

**The decision.** Each fold is sorted into an immutable run, and runs are merged in tiers of eight (`WriteBuffer`). This replaces the
hash table of [the sieve](sieving-the-folds.md). A generation of more than 4 MB is written as a table file, which RocksDB ingests (`Table`).
Smaller ones, and those that delete a range, still go through the memtable (`Batch`).

## The problem

A show should take 100,000 paid holds a second, or 400,000 bare ones. Each replica spent about 9 µs on folding a paid hold and 15 µs
on draining it, so the draining thread was full at about 60,000. Its profile was cache misses: it merged the keys' sorted runs, and then looked each key
up in the hash table again to find its last write. A scan filtered and sorted up to 8,192 unsorted keys before it returned its first row.

## How it was measured

A small program folded synthetic holds into a real store every 20 ms, with a checkpoint for each 64 MB of entries. A paid hold had 16.8 changes and 824 bytes.
Its call, its message and its timer's rows were deleted within 200 ms, and its ticket wrote three rows of a cold account. A bare hold had six puts.
The machine was shared with builds and benchmarks, at a load of 12 to 58 on 32 cores. So these are CPU times of single runs, which vary by about a tenth.

| µs for a paid hold | holds a second | folding | draining | flushing | garbage, KB |
|---|---|---|---|---|---|
| the sieve | 50,000 | 7.2 | 11.5 | 3.0 | 6.6 |
| runs, merged in fours through a binary heap | 50,000 | 6.8 | 5.0 | 2.9 | 2.3 |
| in eights, through a tree that compares common prefixes | 100,000 | 4.0 | 5.0 | 3.2 | 1.8 |
| **the same, drained as tables** | 100,000 | 3.9 to 4.5 | 4.1 to 4.6 | 0 | 1.7 |

| µs for a bare hold, with 400,000 a second offered | kept up | folding | draining | flushing |
|---|---|---|---|---|
| the sieve | no: 198,000 | 2.2 | 4.9 | 1.5 |
| runs, through the memtable | barely: 382,000 and 400,000 | 1.4 | 2.5 | 1.4 |
| **runs, as tables** | yes | 1.3 | 1.7 | 0 |

We had aimed at 4 µs for each thread, and are up to a seventh above it for paid holds. Compaction took 7 to 8 µs more at 100,000 a second, on RocksDB's own threads, and
is now the largest cost. We did not change it.

**Wrong guess: reading memory in order would be enough.** The first version folded hardly faster than the sieve. Merges were 42% of it, mostly
in comparing and copying the thirty bytes of hash and address with which every key of a show begins. Another 14% was cache misses on values, which the
sort visits out of order. The merge now compares the lengths of common prefixes and never puts a losing key together, and the sorter touches 64 values at a time.

## Tables or the memtable

Tables save the flush, and the memtables' memory: the process peaked at 1.3 GB against 2.3 GB with bare holds. They have three prices.

- RocksDB's table writer drops its pages from the kernel's cache, and Java cannot turn that off. The p99 of reading a row that was two seconds old went from 160 µs to 700.
  So each table is read back once, which brought it to 135 and 210 µs in two runs. That adds as much reading to the disk as the table is large.
- Java's table writer cannot delete a range. One deleted range sends its whole generation through the memtable.
- Ingesting ignores RocksDB's limit on tables that await compaction, so the store checks that itself, and uses the memtable when there are too many.

A thread that synced 32 KB every millisecond had a p99 of 1.6 to 3.5 ms beside the memtable, and 1.5 to 4.4 ms beside tables, in six alternating runs each.
Other work on the same disk hid any difference. The table was read forwards in those runs; it is now read backwards, 256 KB at a time, because this kernel reads 8 MB ahead.

## Reads

One thread read the store while it took 50,000 paid holds a second, and slept a millisecond between rounds, so its caches were cold. These are medians, before tables.

| µs | the sieve | runs |
|---|---|---|
| a key that is not there | 9.7 | 9.3 |
| a row written 200 ms ago | 3.1 | 3.3 |
| a row written two seconds ago | 34 | 25 |
| the 20 newest rows; its p99 | 467; 1,790 | 69; 390 |
| 10,000 rows that are in the buffer | 5,260 | 720 |
| 10,000 rows that are in RocksDB | 5,140 | 3,980 |
| the first open call, behind all the answered ones | 31,600 | 15,400 |
| taking and closing a snapshot | | 5 |

A short scan misses our aim of 20 µs. Two thirds of it is RocksDB's iterator and seek. A scan still steps over every dead row in its way, so the runtime must
scan from a cursor, and not from the start of a queue.

**Wrong guess: the Java binding makes a miss dear.** We thought that it threw a C++ exception for each. In a tight loop `get` took 2.5 µs and `keyMayExist` 2.4, so we kept `get`.
Most of a miss is the partitioned filters of each table. Whole filters took 1.7 µs, but [must fit in the cache](state-store.md). RocksDB's clock cache made no difference that we could measure.

**A short scan could take a millisecond while a batch was being written.** RocksDB steps over each of the batch's rows, which are not visible yet, to find the next one that is.
So a scan now asks it only as far as the buffer's next 64 rows reach, then 1,024, and only then for the rest.

## Folding and draining are no longer nice

They shared the last cores with the feeds, at the same low weight. In a sale on an overloaded machine, the folding thread ran for 3 to 6% of the time and waited for a core for 19 to 32%.
A store that lags makes the overlay grow and at last has writes refused, whereas a feed that lags merges its changes. So these threads keep their cores, but have the usual weight.

Two stores ran side by side on four cores with eight nice threads that spun, each offered 50,000 paid holds a second. Other work shared those cores too. In three runs:

| | holds a second | a fold's median, ms | its p99 |
|---|---|---|---|
| nice | 52,000; 27,000; 40,000 | 10 to 23 | 113 to 164 |
| **not nice** | 50,000; 58,000; 50,000 | 5 to 6 | 50 to 62 |

A rate above 50,000 is a store catching up. Two earlier pairs, run one after the other at 100,000 a second, contradicted each other, since the other work changed between them.
We did not measure what this costs requests on a host too small to keep cores apart.

## Also

A snapshot that is being received is now staged through the write-back as well, so its short-lived rows do not reach RocksDB either. We did not measure that.
Checkpoints stay at 64 MB of log. A generation is full at about the same rate, and after a table there is nothing to flush.

## Commits

The sieve lasted until c17c2e6, which drained every generation through the memtable. 8f39fc2 added tables.
