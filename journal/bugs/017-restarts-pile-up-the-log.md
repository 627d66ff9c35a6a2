# Plain restarts piled up the log until no node could start

**Fixed.** A node now folds what its log shows to be durable before it starts (D8), reads the log as a stream, and puts what it cannot hold in a scratch file.

**How it showed.** Runs that each overwrote 55 MB never reached a checkpoint. The tenth restart left all three nodes dying at every start, and with 256 MB it was the third.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The log did not say which entries were durable. So a start could fold none, held all of them twice, and copied all of them forward in one burst.

**The fix.**

- Each fold leaves a `Durable` record in the log, with no sync of its own. `Refold` folds that far, a megabyte at a time.
- Older logs have no such records. But an owner writes nothing after its barrier until that is durable (T4), so all earlier epochs are folded too.
- An accepted loss can cut entries that were once durable. A first pass finds the log's truncations (`Cuts`), and nothing is folded that one of them takes back.
- Undecided entries beyond an eighth of the heap go to a `Shelf`. That is for an older log with one long epoch, as in [the next bug](018-slow-table-lets-the-log-grow.md).
- The first checkpoint copies entries forward one window for each sync.

**The tests.** `LogStoriesTest.restartsDoNotPileUpTheLog`, `RefoldTest`, `CopiesTest`, and `LongLogTest`, which recovers 100 MB of either kind of log in a heap of 48 MB.

**The cost.** About 25 bytes of log for each shard in each fold, and a start reads the log nine times, mostly from the page cache. Old logs are read, but an older build stops at the new
record, so a node cannot go back to one on the same disk. A shelved entry still takes 12 to 32 bytes of heap, and the loop blocks to read it back.

**What we did not do.** Counting the copied bytes towards the next checkpoint stops the pile, but starts no node that already has one. To presume that old entries are durable would be a guess.

**Review.** `InterruptedRefoldTest` cuts the folding short at random points of 2,000 random logs, with branches, repeats and a tiny shelf, and found nothing. On real processes, the build from before this fix left
over 100 MB of log on each node. This build then started on it in 256 MB, had its power cut eight times while its shelf was in use, and lost no write. Two things did break. One shelved entry of a shut shard held up the node's checkpoints
for good, which now takes more than a shard's bound (`CopiesTest`). And the replay had an older fault: [a deleted copy could come back](a-deleted-copy-came-back-trusted.md).

**Shut shards with a large shelf.** That review left a case open. While more shelved entries were undecided than one shard may hold, the node took no checkpoint, so the log of its other shards could fill the disk.
Every checkpoint now copies such a shelf forward as the first does, one window for each sync (`CarryOver`). If one of those shards changes before its turn is over, the checkpoint is called off, since a restart from it would find a gap.
The next one comes as usual. The tests are `LogStoriesTest.shutShardsWithManyShelvedEntriesLetTheLogOfTheOthersBeTrimmed`, the two stories after it, and two in `CopiesTest`. They replace one which asserted that checkpoints were put off.

The cost is that each checkpoint writes the shelf again, and live writes share their syncs with those windows. So a checkpoint also waits until the log has grown by half of the shelf. The log can then reach two and a half times the shelf,
and the disk writes up to three times what the live shards do.

**A tester's attack on the latest fix.** In two runs a node with a 103 MB shelf of shut shards in a 192 MB heap, under live writes, had its unsynced data dropped about 13 times each, around carry-overs and during starts; nothing confirmed was lost and its log stayed under 340 MB. The case of power cuts passed with 11 cuts, and the new CopiesTest failed under each of three mutations.
