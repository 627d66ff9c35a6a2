# The store and the backup in a starved sale

**Decision.** Their batches stay as they are while a show is behind. Larger ones would save at most a few hundredths of a core.

## The store

In a sale on 20 cores, all five nodes' folds took 0.3 to 0.47 cores, their drains 0.2 to 0.4, and compactions up to 0.3 from about the twentieth second.

The owner folds every 20 ms, since its objects wait to let go of their rows, and its followers every 200 ms. So one sale already compares the two sizes, on the same changes.
In a profile, the hot show's three replicas had 151, 153 and 175 samples in their folding threads, of which merges were 46, 47 and 56. The other two nodes had 49 and 59.
**Batches ten times as large thus save at most a seventh of one replica's tenth of a core.** They would also keep the owner's rows in memory for longer. We built nothing.

A drain already writes a whole generation as one table, and [compactions already wait](what-the-store-costs.md) for twelve. Of a drain, compression is a sixth, and dropping it would add to what the log's syncs wait behind.
The rest of both profiles is flat. Only fewer rows for each hold would make the store much cheaper.

## A change stream on the same machine

[One run](the-stored-cursor-is-the-truth.md#the-whole-sale) with a stream into PostgreSQL had a buyers' p99 of 1,163 ms, and did not say why.
We ran `bench/backups.py stream --calm -- --watchers 0` on 20 cores, and paused both readers for a while. It is one run with no audit, and its steal was not noted. Others were using the same disk.

| seconds | 8 to 17 | 18 to 27 | 28 to 37 |
|---|---|---|---|
| the readers | running | paused | running |
| the median second's p99: buyers; the gate, ms | 146; 50 | 33; 10 | 40; 20 |
| cores: the readers; PostgreSQL | 0.8; 0.9 | 0; 0.04 | 1.2; 1.1 |
| MB a second that those write | 66 | 1 | 104 |
| MB a second that the nodes write | 100 | 125 | 118 |
| cores of the nodes' uploading threads | 0.12 | 0.13 | 0.10 |

**The backup itself is cheap, and its threads are already nice.** The readers and the database take over two cores, nearly double the disk's writes, and about double the gate's wait. The nodes were still compiling in the first column.
With watchers the sale has few cores to spare, so that is the likely cause. **It is not proved,** since this run had no second anywhere near 1,163 ms, and does not part the disk from the CPU.

Nearly half of the readers' time is their collector's, in the heap of 275 MB that the manual gives them. Another collector was not tried.
