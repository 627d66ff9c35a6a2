# A stranger can fill the disk with refusals

**Fixed.** Refusals are kept only within the spare room of their shards' disks, and nodes refuse writes before their disks are full. No saved write was ever affected.

**How it showed.** A review suspected it, and tried it on three real nodes with 60 MB to spare. A stranger sent requests under new keys, whose handler repeated 14 kB of the query in a 404. Such a refusal is kept for an hour.
After 3,717 of them, all three nodes stopped with "its disk has failed", since every copy fills at once. Started again on the full disks, they stopped again. Once room was made they came back, with every acknowledged write.

**The cause.** A node took writes until one failed. Then it could not even run for long enough to let the keys expire.

**The fix.** At least once a second, `Headroom` compares the free space with what the log, a flush and a compaction may need: 256 MB plus the store's size, of which at most 2 GB count, and the rows in memory. A node with less logs that, and tells the other voters of its shards (`ShortDisks`).
An owner that has a short voter, and no majority of others in step, answers new writes with 429. A repeat still gets its first answer, and reads, timers, messages and calls go on, so a hold that was granted is still confirmed.

An idle store never frees what is deleted, since only writes bring checkpoints and compactions. So a node that is short has its store compacted every five minutes, and gets back the room of the keys when they expire, after one to two hours. At first [that could itself fill the disk](tidying-filled-the-disk.md).

**What we rejected.** An owner could refuse by its own disk alone, with no new frame. But then one node that shares its disk with something else would refuse its shards' writes for ever, where it used to stop and be replaced.
A refusal that was not kept could succeed when it is repeated, after the client was told that it was final. And any route that writes lets a stranger do the same.

**What failed first.** Only suggesting a compaction to RocksDB freed nothing in the test, so a thread of the store's now demands one.

**The tests.** `ShortOfDiskTest`, `ShortDisksTest` and `HeadroomTest`. On three real nodes with 480 MB free, a flood of 13 kB refusals was stopped after 10,639, with 270 MB left. All three stayed up, one through a restart.
Writes went on once room was made, and all 298 of an honest client's were there, each with its first answer. A second run gave the same. Neither waited for the keys to expire.

**The cost.** The link's version is now 5. Up to 2.3 GB of each disk is no longer available to clients' writes, and that includes requests that would delete. A node that is short also spends disk time on compactions, and may be slow to stop during one.

## A room for refusals

That left everybody's writes refused, and not only the stranger's. Now a node counts what it keeps for requests that changed nothing (`RefusalRoom`). All of it may be as large as what its disk still has to spare, so it never uses that up.
One holder may take as much as it leaves free. A holder is the caller, or without an authenticator the object, and all objects that do not exist are one.
Beyond that, the turn is undone and its request gets 429, which promises nothing and so need not be kept. Requests that change something go on.

We rejected a fixed bound. By arithmetic, a sold-out show's own refusals come to over 10 GB in two hours at 20,000 a second.

- **Test.** `RefusalRoomTest`.
- **Cost.** A lock for each kept refusal. A holder whose refusals have taken a third of the spare disk gets 429 in their place, for up to 2.7 hours. Without an authenticator, that includes the honest clients of an object that a stranger aims at.
- **Limits.** The room is at least 64 MB, so refusals can tip disks that are within some hundreds of megabytes of being short. A restart forgets the count. A route that lets strangers write is the application's to guard.

## Followers with smaller disks

An owner knew only its own disk. Once it keeps 4 MB of refusals, it now asks its followers each second, and takes the least that a majority of any of its shards has to spare (`SpareDisks`).
The least of all followers would let one crowded disk turn a sale's own refusals into 429s.

On three real nodes, a stranger sent refusals of 14 kB for 70 s, and an honest client wrote five times a second. One node had a large disk. Each row is one run:

| the other two disks | owners aimed at | asks followers | honest writes refused | MB left |
|---|---|---|---|---|
| 400 MB | the large one | no | 281 of 316 | 297 |
| 400 MB | the large one | yes | 0 of 318 | 309 |
| 1,200 MB | all three | yes | 0 of 314 | 785 |

- **Test.** `SpareDisksTest`.
- **Cost.** A frame in link version 11, and a look at all shards each second, only while refusals are kept. A follower of the last release is taken to have as much room as its owner.
