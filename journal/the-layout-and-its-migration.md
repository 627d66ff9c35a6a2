# Keys begin with their object's hash, and a new owner converts the old ones

**Decision.** A key is a kind, the object's label, a table and a key. All that a load needs lies together, in the order in which it is needed.
Rows of formats 1 to 5 are converted through the log by the first owner that finds them.

## The problem

A cold object made a read for its life, its schemas, each cell, a sender's mark and each generation of request keys: nearly five for a ticket.
And keys began with a type and an id, or with a time, so no range of hashes could be cut out of a shard.

Now a load is one scan, and a new object's first keyed write needs no other read (`LoadReadsTest`). In the engine's benchmark, with 60% tickets,
a paid hold makes 0.61 reads, which are the accounts' loads. A new account's first ticket writes six rows of about 150 bytes in all, and a later one three rows of 50.

## Where we left [the design](the-object-engine.md)

| the design | what was built | why |
|---|---|---|
| Each object has its own generations of request keys, and a lap over the shard deletes the expired ones. | The shard's generations take kinds 13, 14 and 15 in turn. | A generation still ends in one range deletion, and a range of hashes is still one range in each kind. The lap would have logged a deletion for nearly every key of a cold object. A merge of two shards must keep all three kinds until both counts have passed. |
| The head says in which generations the object has keys. | Nothing is stored. | That is a write on three replicas, for each object and hour, to save two reads that a Bloom filter answers. A new object skips them unless the shard has lately kept a key for an object with no state, which a new owner assumes for two generations. Other cold objects pay: 3% of the turns' time in the sale. |
| The head says whether the object is small. | A load stops after 16 entries or 4 kB, or at a floor. | A large object wastes a few rows, and nothing has to be kept true. |
| State lies under the number of the object's life. | No key has it. | It only hid deleted rows from a cache that knew nothing of range deletions. The tables now do. |
| An object is listed from its first write until it is deleted. | It is listed while it has a cell, an entry or a timer. | The API promises that. Only a turn that removes state and adds none has to look, and that is in memory if the object has a cell. |
| Restrictions are among the rows for attention. | They have kind 16. | A new owner reads them before it serves, and should not step over every parked event. |
| The last entry of a migration records the layout. | Each new owner looks for former rows. | It is a few empty scans, and a restore needs no rule of its own. |

A page of a listing is now one scan of one row for each id. It was up to 256 scans, and could come back empty after passing deleted objects.
The order changed, so a cursor from before the upgrade must not be used after it.

## The migration

Each entry converts about a megabyte and deletes what it has converted, by range. The next is made once the store has it, so a converter reads its own earlier rows from the store, and a successor needs no note of progress.
It waits while the shard's disks are short, since the old rows' space comes back only with compaction.

- **Catalogs are made here.** Objects of the first formats had none, and each load used to scan for their names. That code, and the shard's record of whether it was needed, have left the turn's path.
- **A row of nearly 4 MiB** has no room beside its own deletion, and would have stopped every owner in turn. It goes ahead in an entry of its own. We found that by reading, and `MigrationTest` has it.

The released build filled one object with three million entries and sixty values of 1 MB, on three nodes with 384 MB of heap. We started the new build on those folders, killed every process four seconds into the conversion, and started it again.
The remaining 341 MB took 8.4 s on a busy machine, which is **40 MB a second for one shard,** and every entry then read back right. Shards convert side by side; we did not time many at once.
Keeping several entries in flight should be faster, but converters would then need their unapplied rows in memory. That was not worth it for something that happens once.

`OldBackupsIT` opens backups of every format, and data folders that the released build left. `MigrationTest` lets each owner die after one entry.
