# The state store

## Folding fast enough

This was the first design (c65da3f). [Sieving the folds](sieving-the-folds.md) has replaced it (935afda).

A hot shard should fold 60,000 entries a second, and later 200,000, with about six changes each, on
one thread. A fold is built in Java in RocksDB's serialized form and crosses JNI once. Its writes are
sorted first, which finds repeated keys and makes the memtable's inserts cheaper. With folds of 4,000
synthetic holds (thread CPU time for each change; one run each, on a busy machine):

| | in Java | in RocksDB |
|---|---|---|
| in the order of the log | 87 ns | 1,107 ns |
| sorted and collapsed | 217 ns | 557 ns |

With the log running beside it, on that same busy machine, 60,000 entries a second took about half
of the store's thread, and a fold's p99 was 19 ms. At 200,000 the thread was full at about 180,000.
If that rate is needed, the next step is to sort one fold while RocksDB inserts the one before.

The log's sync had a p99 of 1.7 ms at 60,000 entries a second with no folds, and 3.2 ms with folds,
flushes and compactions. Other work shared the disk and the cores, so this only says that nothing is
badly wrong. The rate limit (128 MiB/s, in writes of 256 KiB) is a first guess.

A miss, which every hold makes for its idempotency key, took 2.1 microseconds with partitioned
filters and 1.1 with whole ones. We kept the slower kind. Whole filters are megabytes each, and once
they outgrow the cache, each miss would read one.

## Flushes do not hold up folds

The port first said that all callbacks keep their order. A checkpoint waits for a flush, so each
would have held back every fold's callback for as long. Effects still keep their order, but a
callback that waits for the disk may now be overtaken.

## Snapshots

Each copy of a shard lives under a prefix of its own, and the catalog says which is current. A
snapshot is staged under a new prefix, and installed by changing one key. We did not ingest table
files: the sender would need a frozen view, and the folded point would no longer change in the same
write as the data.

## Damage, and what is not damage

A store that is corrupt is set aside, and the node starts as a new disk. It is tempting to do the
same whenever RocksDB fails to open. But a full disk or a wrong permission tends to strike all
replicas at once, and they would all give up good data. So the node first checks that it can write
to the folder, and fails to start if it cannot. While running, only RocksDB's verdict of corruption
condemns the store; any other error makes the next start read all of it. Stores under 256 MiB are
read at every start, since being refilled at once beats stopping later.

A cut `MANIFEST` is not an error to RocksDB: it opens at an earlier flush. That is safe, because the
checkpoint goes back with the data, and the log then either covers the gap or is found missing.

## A wrong guess

We assumed that any background error would fail the next write, and had an idle store make an empty
one every second. That holds for corruption. On a real file system of 60 MB that we filled, the node
did not stop: the flush waited for space, and writes went on succeeding. The store now asks for
RocksDB's count of background errors instead (ed0ca7a).

## The native library

RocksDB unpacks 17 MB into the temporary folder and deletes it at exit, which a killed process never
reaches. We unpack it in the locked data folder, under a fixed name, and delete it once it is loaded.
