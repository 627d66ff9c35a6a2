# The store compacts later while it is mostly written

**Decision.** A store that writes over 32 rows for each read of RocksDB lets twelve new tables gather before it compacts, not four (`CompactionTrigger`). Folds sort by words, and drains seek less.
**Together that takes about a quarter off the store's CPU,** or 0.3 cores of a sale. We had wanted half.

## The problem

In a sale, folds took 0.48 cores, drains 0.32 and compactions 0.35, and the last grew with time. A replica of the hot show gets 324,000 changes a second, of which 130,000 reach RocksDB.
The rows of timers, calls and messages, which die within a second, are 45% of the changes. But they never get past the drain, so they are under a quarter of the cost.

## How it was measured

We recorded the folds of a real replica, and replayed 22 s of them into a real store, again and again, with new keys for holds and requests each time. The first lap was not counted.
Figures are milliseconds of CPU for a lap, so 2,200 is a tenth of a core. The rows of each table ran side by side, once, on busy cores. Repeats of a column differ by about 5%. `bench/trials/Replay.java` is in a4a74296.

| five laps | folding | draining | compacting |
|---|---|---|---|
| as it was | 2,347 | 2,076 | 4,119 |
| a first level of 48 MB, in files of 8 | 2,382 | 2,194 | 4,606 |
| compacting from eight tables | 2,234 | 2,304 | 2,631 |
| universal compaction, from eight | 2,345 | 2,351 | 2,879 |
| **from twelve** | 2,063 | 2,324 | 2,342 |

Every new table spans all keys, so each compaction rewrites the whole level below. Only doing that less often helps. Universal compaction gains no more, and may need as much free disk as the store has data.

| three laps, each row with those above it that were kept | folding | draining | compacting | kept |
|---|---|---|---|---|
| as it was | 2,181 | 1,851 | 3,220 | |
| sorting seven bytes at a time, with as many buckets as keys | 1,943 | 1,973 | 3,283 | yes |
| twelve tables | 2,016 | 2,255 | 1,792 | yes |
| a seek for 128 to 2,048 tombstones, not 16 to 256 | 2,054 | 2,032 | 1,742 | yes |
| giving RocksDB slices, so that it need not ask for each buffer's address | 2,024 | 1,836 | 1,731 | yes |
| in place of the last two: groups of 3,000 tombstones, split in four if the store has a row among them | 1,932 | 2,089 | 1,793 | no |
| that, and no merges of runs above 3 MB | 1,776 | 2,118 | 1,733 | no: a read would search eight times as many runs |

These rows come from two sittings. More tables make the drain's seeks dearer, and seeking less only takes that back. It also writes 4% more keys, as needless tombstones.

## Why not always twelve

A read asks a filter in each new table. We estimate that six tables in place of two cost a cold read 20 µs, and save 0.7 µs on a written row. So the store counts both, over a quarter of a minute.
One that is read often, or has gone quiet, compacts from four as before, and so still meets a damaged table as soon. That had been [the reason against eight](sorted-runs-and-prefix-filters.md#rocksdbs-options).

## What is left

Folding is flat: 250 ns a change, of which sorting is a fifth and merging a third. A written row costs 600 ns to drain, half of it inside RocksDB.

- **Followers that do not sort until they drain** would sort 64 MB at once, outside every cache. Not built. The last row above bounds what skipping their merges could gain.
- **Dropping a row's put with its deletion** needs to know that RocksDB never had the key, which a change does not say.
- **Request keys in tables that are never compacted** would spare a sixth of the rows, and more of the bytes. It needs a second column family, whose writes must stay atomic with the first. Not built.
