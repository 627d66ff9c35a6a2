# The first guard of a full disk shut its shards, and could not be freed

**Fixed.** All came with [that guard](one-small-disk-filled-up.md), and were in no release. An independent test of it found the first three, on real nodes, and our own script the last.

| how it showed | the cause | the fix |
|---|---|---|
| With 25 MB left on each disk and writes under way, every read of their shards got 503. | A follower dropped an append that it had no room for, with its round. | It echoes the round, as the model always allowed. It also takes up to 16 MB of entries that bring it up to date. |
| A spared disk was called back in another node's pause, and filled itself to 30 MB. It stayed so though all was deleted. | No snapshot or tidying fits in that. | Entries on an exhausted disk leave as much room as they take, up to 128 MB, like snapshots (`DiskRoom`). |
| In an upgrade, a node that had lacked room for a moment stayed behind. | An earlier release does not hear a refusal, and waits ten minutes. | Its parts are not refused. It repeats them until there is room. |
| A voter that needed a snapshot beside its old copy never caught up. | An offer made its owner drop the entries that it lacked. It then refused the snapshot that it needed, since it remembered its own exhaustion longer than its owner did. | Those entries are kept, and a node forgets its own exhaustion at once. |

By reading, a large store could not have freed a replaced copy either, since its snapshot takes the room of the compaction. On a tight disk, that copy's own tables are now deleted as soon as it is gone.

**The cost.** A disk that is called back stops catching up 128 MB sooner. Its shard is then read, but not taken over, until the other voter is back.

**The tests.** `AilingDiskStoriesTest`, from `fullFollowersStillTakeTheWritesThatWereUnderWay` on, and `HeadroomTest.aCopyThatIsDroppedFreesItsOwnTablesThoughNoCompactionFits`. The first took the place of a story which demanded that a full follower take nothing.
`faults/outside/mended` has a script for each row: `full-disks-shut-a-shards-reads.py`, `a-called-back-disk-never-recovers.py`, `the-release-never-hears-a-refusal.py` and `a-copy-that-does-not-fit-starts-over.py --beside`.
The first script had also failed with no writer, which was not traced. It now passes both ways.
