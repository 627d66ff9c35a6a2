# An object's tables: known ranges, and rows that are sorted or hashed

**Decision.** An object keeps its recent rows packed in arrays, a table for each prefix, and one set of key ranges in which it knows that it has every row.
A table is sorted pages, unless it is written all over and never scanned. Then it is hashed. [The buckets and stamps described here have since been replaced.](what-a-row-costs.md)

## The problem

The former cache was one hash table. It could say what a key held, but never that a key or a range was empty.

- Every hold missed in the store once, for its new timer.
- Every scan read the store, and decoded all the object's unapplied entries. A map used as a queue stepped over every tombstone that it had ever left.
- Each turn logged its own copy of each counter.

## What was built

| part | what it gains by itself |
|---|---|
| **Known ranges.** A scan puts what it read into memory, and notes the range. Eviction cuts ranges out. | `first(1)` takes 89 µs before any removal, 37 µs after 200,000, and 22 µs half a minute later, on a real node. A short queue and a new object never read the store. |
| **Floors.** One removal in 64, chosen by its key's hash, stores where its map now begins. | A queue that is loaded afresh for each of 5,000 turns steps over fewer than 500 tombstones. A count of removals would never get there. |
| **Filters.** A table that has missed 16 times gets a Bloom filter of the keys that it has evicted, and of those that another worker finds in the store. | Under 2% of misses reach the store. Each 64 misses earn a scan of 4,096 keys, so a few never scan a huge map. |
| **Stamps.** A row has the number of the section that wrote it, and its place there. | A later write replaces the earlier one with no second lookup. A feed's version is logged once for a batch. |

A turn's own writes lie apart until it commits, so an undo forgets them, and committed rows change only where the stack is shallow.

## Sorted or hashed

**Wrong guess: sorted pages alone would do.** The design asked for a hash index, and order built on demand. We first built only sorted pages of 64 rows, which need no sorting,
and make eviction a range. We expected 50 ns for a search. That holds only at the end of a table.
Side by side in the engine's benchmark, whose store is nearly free, this first version made a paid hold **a fifth slower:** 22.8 and 25.8 µs, against 18.9 and 20.2.
It did cut the reads of a hold with tickets from 4.0 to 1.6, its logged bytes from 1,066 to 990, and its garbage by 8%.
In the whole sale, searching pages was 16% of the hot node's turns. So we timed the layer alone, over a store that costs nothing, with a cache of 32 MB.
These are nanoseconds for each row, with making its key, committing and sealing, in two runs on a crowded machine.

| | append | put at random | names set, read and removed | get at random | `after(k, 1)` at random | long walk | put, then a short scan |
|---|---|---|---|---|---|---|---|
| the former hash table | 220, 240 | 200, 240 | 220, 280 | 310, 320 | 230, 460 | 50, 60 | 2,100, 3,300 |
| sorted pages | 240, 250 | 880, 1,280 | 370, 490 | 1,420, 1,560 | 3,000, 3,200 | 210, 260 | 1,300, 1,500 |
| **sorted or hashed** | 230, 260 | 440, 540 | 460, 550 | 510, 580 | 3,100, 3,600 | 230, 260 | 1,300, 1,300 |

A table is hashed after 1,024 puts away from its end with no scan between, and sorted for good if it is scanned after all. A large one is evicted first, so that no turn sorts megabytes.

**The former table is still twice as fast on scattered writes.** It never repacked, but dropped half of its rows at a time, which known ranges cannot afford.
And a scan of rows that are read only once now pays for keeping them: 3 µs beside RocksDB's 20 for a short one, and 0.2 µs beside 0.9 for each row of a long one.
We took that for the reads that are saved. Keeping a range only when it is scanned a second time should win most of it back, and has not been tried.

## Smaller changes

| change | result |
|---|---|
| A key keeps its first eight bytes as a number, and a page keeps each row's figures in one slot. | A paid hold went from 22.8 and 25.8 µs to 22.2 and 23.9, which is within the noise. |
| Comparing keys after what their page's keys share (`Stem`). Timers' names had all had the same first eight bytes. | Names went from 480 and 660 ns to 460 and 460, but in a later pair of runs only from 540 and 620 to 490 and 590. |
| Searching a page in two rounds of independent loads, in place of a binary search (9b679398). | Nothing: 1,030 and 1,050 ns for a random put, against 970 and 1,070. Dropped. |
| Reading 16 rows ahead on every scan. | `after(k, 1)` at random took 28 µs on a real node, against the released build's 21. Now only a scan that goes on from a known range reads ahead, which took the layer's share from 7.7 µs to 3.5. |
| Evicting pages strictly in turn. | A backlog larger than memory was read twice, since the page just read went first. A page that has been read is now spared once. |

On real nodes with 384 MB of heap and an object of 400 MB, before hashing, testing for a new random key and putting it took 1.4 µs of the handler's time against 3.1, a random get 16 µs against 14, and reading 1 MB 0.5 ms on both.

## What is left

- **A small object weighs more:** each table costs some 300 bytes, and an object with a timer has six. With the rest of its activation that is 6.5 kB.
- **Listings stay in the turn.** Reading their rows was under 1% of the turns' time in the sale, since the newest rows are in memory.
- Making keys, the turn's own sorted map and the commit are spread thinly, and together are still over a third of a hot turn.
