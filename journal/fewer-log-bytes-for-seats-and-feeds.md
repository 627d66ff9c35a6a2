# Fewer log bytes for pages of seats and for a feed's recent changes

**Decision.** A feed's recent changes are one ring of chunks of 16, and each change rewrites its chunk. Larkfield stores a page of seats in
about 33 bytes instead of 64, and merges its pages in memory once a third of them exist.

## Recent changes

Each change used to be a row of its own, with a key and a header of about 30 bytes for 9 bytes of change, and was logged again when 64
such rows were packed into one. An entry now leaves out a write that a later turn of its batch replaces, so rewriting one row has become
the cheap way to append. These figures are arithmetic, for batches of 30 changes:

| layout | logged for a change in a batch | for a change that is alone | rows read to catch up on 1,000 changes |
|---|---|---|---|
| a row for each change, and chunks of 64 | 48 bytes | 48 | about 50 |
| chunks of 64 alone | 20 | 320 | 16 |
| **chunks of 16 alone** | 14 | 107 | 63 |

A change that is alone costs more than before, but then the log is nearly idle. The slots and their packing are gone from the code,
and a relay is sent exactly the changes that it lacks.

## Pages of seats

A sale scatters its seats, so no two turns of a batch share a page, and a paid hold logs two pages. Smaller pages would mean more
rows to read after a takeover. Logging the changes and writing pages late saves nothing until far more than 15,625 changes wait, and a new owner
would have to replay them all. So the rows stay, and each is shorter: a bit for each sold seat, and a byte for each held one (`StoredPage`).
In a microbenchmark that sold 600,000 pairs of seats at random, a page averaged 33.2 bytes. With payments off, seats stay held, and a page with 32 of them is 64 bytes as before.

In a profile of `bench sale`, finding a page in Larkfield's `HashMap` took 3.4% of the turns' time, and copying 15,625 pages into a view 1.9%.
A flat map from the start would cost every vast show 1 MB, which [a stranger can exploit](what-strangers-leave-behind.md). So the pages are merged only when they
take as much memory as the flat map would. For the largest show, without the store, in three runs on an overloaded machine:

| | before | now |
|---|---|---|
| checking and marking a paid hold's seats, with cold caches | 0.62 to 0.81 µs | 0.36 to 0.52 |
| making the whole view | 0.21 to 0.34 ms | 0.05 to 0.06 |
| loading, once compiled | 2.0 to 2.5 ms | 1.4 to 1.7 |
| loading for the first time in a JVM | 18 to 30 ms | 21 to 40 |

The first version read pages with `Long.expand` and `ByteBuffer`, and counted the merged map again. In one run its first two loads took twice as long as the old code's. A new owner
may never have run this code, so it now uses a table and counts once.

## What we left

With these changes and an early version of batches, `bench sale` at 10,000 holds a second logged 827 bytes for a hold. The aim is 400.

- A message carries its schema, which is 24 bytes for a ticket. A number in its place would have to be expanded on the loop for every attempt.
- Larkfield writes a row for each held seat, to say who has it. One row for a run of seats would do, but reading a seat would then take several reads of the store.
