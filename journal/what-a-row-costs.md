# What a row costs a busy object

**Decision.** A busy table applies its writes 32 at a time, and reads look through those that wait. Hashed rows lie in a log of chunks, and a table that nobody reads keeps only what the store lacks.
The stored format is unchanged. This took about a third off the rows' share of the hot thread. **The aim, from 18 µs a hold to 4, is missed:** it is about 12.

## The problem

A paid hold writes some 16 rows and reads four. In a profile of a real node, `state` took 17 µs of the hot thread's 42, of which committing was 9.5.
A chain of pointers on that machine took 14 ns a step within 1 MB, 96 within 4 MB and 160 to 210 beyond. So a row that is 200 ms old is in no cache at all.

## How it was measured

- **The layer alone.** A small program, which is not kept, played a hold's rows over a store that costs nothing. Each variant had a class loader of its own, and they took turns on one thread, since two cores differed by more than two variants.
- **Real nodes.** Three nodes on eight cores of a crowded machine, with async-profiler on the owner. The machine's speed varied by a fifth, so read each figure beside that of the rest of the thread, whose code was the same.

| 9,000 holds a second, two runs; µs a hold | within `ObjectState`, with its reads of the store | the rest of the thread | their ratio |
|---|---|---|---|
| the old tables (526bc52d) | 18.4; 17.5 | 19.6; 17.2 | 0.94; 1.02 |
| deferred writes and hashed rows in a log (22b26940), and unread tables set aside | 12.8; 9.7 | 19.7; 14.8 | 0.65; 0.65 |
| and reads that look through the deferred writes | 12.0; 13.4 | 18.3; 21.9 | 0.65; 0.61 |
| and a section's index that shrinks | 12.1; 12.3 | 18.4; 20.3 | 0.66; 0.61 |

The rest includes making keys, and 2 µs of codecs, which did not change.

Setting aside was also timed by itself, against 22b26940, on 32 quiet cores, at 15,000 holds a second, three times in turn. `state` took 16.7, 16.6 and 14.0 µs before, and 12.1, 14.2 and 14.5 after.
The whole thread took 36.8, 37.6 and 33.0, and then 31.3, 36.2 and 35.4, so there the gain is within the host's noise.

## Each step

The layer's figures are ratios to the old tables within one run. Those took 7 to 11 µs a hold.

| step | the layer alone | real nodes |
|---|---|---|
| A turn's writes in a list, not a tree. Hashed rows only appended, and indexed at the next read (eff71934). | 0.89 | 17.2 µs, then 16.6: nothing. Most of these tables are read in every turn, and each overwritten row had to be cleaned away later. |
| **Deferred writes.** Records are overwritten in place, 32 puts fetch their lines together, a page is searched from a guess, and a key keeps its first 16 bytes as numbers. | 0.72 to 0.78 | 18.0, in a run with no pair |
| A page is searched by a linear walk from the guess, while the record's likely line is loaded. | 0.76, beside 0.78 | not measured alone |
| Tables with runs of inserts and changes of recent rows stay sorted, as timers' names would (f05e429e). | 0.82, beside 0.79 | 17.9, beside 21.1 for the old tables: no better. Dropped. |
| **Unread tables set their writes aside,** and only a map with a floor looks for it. | 0.64, with no reads of seats | the second row above |
| Reads look through the deferred writes, and do not apply them. The section's hash is cheaper. | no change | the third row: within the noise |
| The section's index shrinks with its batches. | not measured | its search, from 1.1 and 1.2 µs to 0.5; the whole, within the noise |
| Fetching 25 slots and records around a guess, for timers that share a millisecond. | no change | dropped |

**Wrong guess: it is all misses of data.** A put right after a get of the same key misses nothing, and yet cost 250 to 340 ns on a real node, against about 100 in the layer's loop.
**So we guessed that its code was cold,** and had those puts made 32 at a time too. A first run showed 2 µs less, but that was the profiler charging a handler's inlined code to `StoredMap` in the run before. Summed under `ObjectState`'s own methods, the cost had only moved from gets to commits.
We do not know why a real node takes twice as long as the layer or `simulate engine`. This virtual machine has no hardware counters to ask.

**Wrong guess: a roomier index is faster.** A quarter full and sized for the largest batch, the section's took 78 ns a row, twice as much as before.

## Eviction threw out the newest rows

Eviction goes round a table's pages, and spares one that was read. Every old hold had been read, by its payment's answer, and the newest had not yet.
So each round ended at the growing end, and stayed there: it evicted each page as soon as the store had it, and then its 64 answers read the store.

| the layer alone, 32 MB of cache | reads of the store for recent holds |
|---|---|
| before | 7,000 to 11,000 at a stretch, once in 120,000 holds |
| with the smaller hashed rows | 8,100, once in 300,000 |
| **a write spares its page too** | none in a million |

That is a burst every six seconds of a sale, at 15 µs or more for each read. The default sale's bad seconds were about that far apart, so this is probably one of their causes, beside [the host's half speed](beside-the-hot-turn.md#the-bad-seconds). We did not catch one in a profile.

Growth has no long pause either. A chunk is 16 kB and is never copied to grow, the index is resized a 32nd at a time, and each write pays for cleaning four times its size.

## Reads that reach the store

| change | by itself |
|---|---|
| A filter's small segments take two keys a word, not four, since each full one adds its false alarms. A row that is read is spared once, so a refusal's template stays. | Together: from 0.9 µs a hold in RocksDB to 0.2, in one pair of runs. |
| In a table that has outgrown the cache and has no write under way, seven scans in eight keep nothing. | The layer's share of `after(k, 1)` fell from 3.3 µs to 1.0, and of a long walk from 0.60 µs a row to 0.18. A random get is as it was: 0.6 µs, or 1.5 in a sorted table. Not repeated on a real node. |
| An object's second miss among its request keys reads the first 48, which for most is all. | Thirty requests to a reloaded object make two reads. They would have made 16, and a scan. Those gets were 7% of the cold objects' turns. Not timed. |

The price of setting writes aside: after 32,768 writes with no read, a map's first reads go to the store, even if it would have fitted in memory.

## What we weighed, and did not build

| option | why not |
|---|---|
| Writing each change straight into the section's bytes, with an undo record | A value that changes its length leaves a hole, so a large cell would be logged for each turn. The list, the section and encoding it are 3 µs together, and it would save part of that. |
| Applying deferred writes on another thread | At most 3 µs. Most tables are read at least 40 times a second, and each read would wait for a thread that may have lost its core. |
| No cache for tables that are seldom read | A read of the store costs as much as 60 writes, and a scan as 400. Only tables that are never read gain for certain. |
| One row for all of a small object | It needs a new format and its migration. It is still the next thing to try for [tickets](what-a-ticket-costs.md): a load's seek is a sixth of the cold objects' turns. |

## What is left

Of 12 µs, applying deferred writes takes 3.6, gets 3.3, the section and its encoding 2, and the turn's list 0.9. No single line stands out. Two gets of a payment's answer, for its hold and its timer, wait for memory four times or so, and nothing knows the first one's key in advance.
The rest falls only with fewer rows: a timer is two rows, each written twice.

The store is unchanged. For a hold on three replicas it takes 21 µs to fold, 12 to drain and 11 to compact.
