# The store keeps sorted runs, and filters by prefix

**Decision.** Each fold is sorted into an immutable run, and runs are merged in tiers of eight (`WriteBuffer`). A generation of over 4 MB becomes a table file, which RocksDB ingests.
Both come from 3615063, and replace [the sieve](sieving-the-folds.md). Three things are new: filters of a key's first nine bytes, iterators that are reused, and larger folds on followers.

## The problem

In the sale each of three replicas applies 20,000 paid holds a second, and its share of the tickets. The store had 1.2 cores for all five nodes.
[The new engine](the-object-engine.md) loads a cold object with one scan, often of an object that does not exist. The sieve filtered up to 8,192 unsorted keys for each scan, and then made a RocksDB iterator.

## How it was measured

A small program, which is not kept, played one replica of the hot show against a real store. Each second of its sale had 20,000 paid holds, 7,000 tickets and 2,000 holds on other shows, over 48 shards.
That is 14 MB of entries, of which 90,000 rows reached RocksDB. It ran at twice or four times real time. A reader loaded three random accounts and then slept, so its caches were cold.
**These are single runs, on a machine that was busy with builds.** Repeats differed by about a twentieth. Cores are for one second of the sale, and loads are medians.

| 50 s of sale, each row with those above it | folding | draining | flushing | compacting | cores | garbage, MB/s | absent object, µs | present, µs |
|---|---|---|---|---|---|---|---|---|
| the sieve | 0.116 | 0.170 | 0.037 | 0.055 | 0.379 | 80 | 170 | 138 |
| runs, tables, a prefix filter for each generation and in RocksDB, reused iterators | 0.092 | 0.069 | 0 | 0.081 | 0.242 | 40 | 14.5 | 71 |
| prefixes in each run's filter too | 0.106 | 0.062 | 0 | 0.066 | 0.235 | 40 | 15.8 | 76 |
| **one filter of all stored prefixes** (`StoredPrefixes`) | 0.103 | 0.063 | 0 | 0.062 | 0.227 | 40 | **1.8** | 105 |

We did not time the second row's parts alone. The last row's present object is probably slower only because misses no longer keep RocksDB's code warm.

**Wrong guess: RocksDB's prefix filters would make a miss take a few microseconds.** It asks a partitioned filter in each new table and each level, through its block cache, and all of that is cache misses.
So the store keeps one more filter, in a 256th of the heap. A scan fills it after each start, and it is never rebuilt, since a filter that only grows needs no agreement with writers.

**Wrong guess: a present object was slow because every run was searched.** Filtering the runs changed nothing that we could see, and a profile then had 78% of all scans in RocksDB's seek.
An object's rows are spread over several tables, and each costs an index search and a block. **That aim is missed:** in a real sale, loads took about 0.2 cores in all.

## RocksDB's options

Each row changes one thing from the second row above. They ran side by side.

| | cores | absent, µs | present, µs | verdict |
|---|---|---|---|---|
| as it is | 0.242 | 14.5 | 71 | |
| whole filters and indexes | 0.243 | 7.0 | 55 | No. They [must fit in the cache](state-store.md), and ten minutes of a sale make 54 million keys. |
| the same, outside the cache | 0.237 | 6.4 | 56 | No. Memory would grow with the data. |
| the clock cache | 0.238 | 14.1 | 74 | no gain |
| blocks of 4 KB | 0.245 | 14.1 | 68 | no gain |
| no compression | 0.252 | 14.2 | 65 | It writes 2.7 times as much. |
| compacting from eight tables, not four | 0.214 | 20.4 | 68 | Taken, and then undone: an idle node met a damaged table later than `DataFolderTest` allows, for a gain of 0.03 cores. |

## Followers fold in larger bites

Merging runs was 41% of the folding thread, and in a real sale another 15% went to a stream that compared eight tiers. Nobody reads a follower's store, so it now folds every 200 ms, or at 512 KB.
With folds of 200 ms in place of 20, folding took 0.074 cores in place of 0.100, and the garbage fell from 40 MB/s to 26. A new owner has that much more to fold before it serves, which we estimate at 3 ms.

## Ten minutes

| 600 s of sale in 150 s, folds of 40 ms | compacting | cores | written, GB | absent, µs | present, µs |
|---|---|---|---|---|---|
| from four tables | 0.173 | 0.320 | 7.0 | 1.6 | 107 |
| from eight (with partitions of 32 KB, which we did not keep) | 0.135 | 0.289 | 5.8 | 1.6 | 103 |

Three such replicas, and two nodes with under half of that work, would make about 1.1 cores without reads. The store's own count of its memory stayed between 149 and 195 MB.
The process's anonymous memory, which leaves the heap out, rose from 290 MB to 385, by less with each sample in one run and unevenly in the other. We did not find out where that ends.
At four times real time, the slowest fold took 1.0 to 1.3 s. Folds are off the gate's path, and we did not repeat that at real time.
