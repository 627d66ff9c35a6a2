# Bounding scans, listing pages and the write-back's age

**The decision.** A scan of an object's state stops at about a megabyte (`Rows`). A page of a listing reads rows in batches, and ends after
a fixed number of scans however few ids it has. The write-back is drained once it is ten seconds old, or has 256 deleted ranges for one shard.
(That last bound and the unsorted tail below went with [the sieve](sorted-runs-in-the-write-back.md): ranges are now found by binary search.)

The figures below are from one run before and one after, on three nodes with 512 MB heaps, on a machine that was busy with other work.

## Large values

A map's page was 1,024 entries of any size. With 400 values of 1 MB, walking the map killed a node. It now takes 0.2 s. Three other paths held
the same values, and each has a case in `LargeValuesTest` that failed:

- **Reading each value by its key.** An object's cache cannot drop anything while its older half has writes that the store lacks, and a turn never learns of
  a fold. So one turn could keep all that it read. Reads are no longer cached once the cache is full.
- **Deleting the object.** It read 33 rows, with their values, to choose between single deletions and a range.
- **Rewriting every value.** The limit on a turn's writes was checked only at its end. A write now fails once the turn holds twice that limit.

A list that an author asks for, with `first` or `after`, is still as large as asked.

## Listing after many deletions

With 30,000 objects deleted and ten left, one page took 5.3 s. It now takes 0.5 s.

**Wrong guess: stepping over the deletions was the cost.** A deleted object leaves one row, which counts its lives, and the clerk began a new scan to get past each such row.
Every scan sorts the write-back's unsorted tail, of up to 8,192 keys (we read that in the code, and took no profile). The write-back drained only when it was full, at a checkpoint, or after a
second with no write, so a trickle of writes kept that tail in place. In `ListerTest`, 100,000 deleted objects cost 100,011 scans in one page. A scan now takes 128 rows, and
leaps only past the object or part in which it ended.

We chose ten seconds so that a busy node's generations, which [drop more the longer they last](sieving-the-folds.md), are cut short as seldom as possible. We did not measure the hot path with it.

## A refusal that passed for overload

The same run had 16 clients write to an object whose outside service was dead and whose backlog was full. Of 200 reads, 177 were refused, and now none is.
The owner had reported the full backlog with the same outcome as overload, so each node's `Crowds` rationed all requests to that object. It is now an outcome of its own, and still a 429 to the client.
