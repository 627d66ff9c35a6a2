# The write-ahead log

## The problem

Every released reply waits for a sync on a majority, so the log's sync is half of the gate's floor.
A sync in a growing file also commits the file system's journal, and takes about three times as long
as one in blocks that were written before. So files must be reused. But a reused file is full of
records that look right, and D5 asks more of a reader than to skip them: it must tell a torn last
write, which is harmless, from damage, which means the replica has lost something it acknowledged.

## Buffered or direct

We expected `O_DIRECT` to win clearly. On ext4, on a quiet machine, a write and its sync in a
prewritten file took (p50 / p99 in microseconds, second of two rounds, up to 2,000 samples):

| bytes | buffered, `fdatasync` | direct, `fdatasync` | direct, `O_DSYNC` |
|---|---|---|---|
| 600 | 82 / 151 | 78 / 128 | 77 / 125 |
| 8,000 | 87 / 137 | 80 / 156 | 80 / 135 |
| 64,000 | 107 / 172 | 92 / 193 | 91 / 166 |

That is 5 to 16 microseconds, against a budget of 3 milliseconds. Direct I/O needs aligned buffers,
an API outside the standard, and a second path for file systems that refuse it. So at first the log was buffered.

That was the wrong measure. The page cache took about a fifth of the log thread's CPU: 24% of a core
against 19 to 21% at 20,000 holds a second ([beats.md](beats.md)). Nor is there a second path: the
writer always writes whole pages, and only the flag with which it opens a file differs. So the log is
direct wherever that is allowed, and still calls `fdatasync`, which empties the disk's own cache. One
price: a simulated power cut that drops only the page cache can no longer show a missing sync.

## One stream, small files

A record can be 16 MiB, and an idle node should be small, so records cannot be made to fit in
segments. The log is one stream of bytes, cut every 2 MiB. An idle node has two files; a busy one
goes round some tens. Crossing a boundary costs a second sync, a few times a second at the on-sale.

A file's header says which part of which log it is, and its name says nothing. The alternative,
renaming on reuse, needs a sync of the folder. Here the new header rides on the first records' sync.

## Old bytes

Each record's header is sealed with its offset, its run and a random salt. Offset and run alone
would do, if run numbers never repeated; a coordinator restored from a backup can repeat them. The
salt is saved with the store's checkpoint, so a store also never reads a log that is not its own.

## Torn or damaged

The usual test, "is there a good record after the bad one?", is wrong here. A power cut can keep
the later pages of one write and drop the earlier, and calling that damage on all three replicas
would shut a shard that lost nothing. So each header says where its sync began. Only one sync is
ever under way, so a good record from a *later* sync proves that the bad one was once on disk.

Damage within the last sync cannot be told from a tear by any format. The mark of D2 covers it: the
log then ends before the mark does.

## The mark

Two slots with a checksum each, newest wins, was the first idea. But a flipped bit in the newer slot
would then bring back the older mark, which vouches for a disk that is behind. Now one word, stored
atomically, is both the checksum and the choice of slot. Damage leaves no mark at all.

## Commits

c65da3f has the buffered log, and 3a0700b made it direct. 540c26d has [RocksDB's log in its
place](three-other-designs.md).
