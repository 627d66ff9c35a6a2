# Range deletions could use up a sieve's addresses, and stop the node

**Fixed.** A range deletion no longer writes anything into a sieve's pages.

**How it showed.** Found by a tester of the core promises, by reading. In a unit test, 200 deletions of a range that held 2 MB of keys failed the invariant "a sieve has outgrown its addresses". We did not stage it on a running node.

**The cause.** A range deletion wrote a tombstone, with a copy of the key, for each key that the sieve had in the range, even one that was deleted already. A generation's size is looked at only between folds, so a few bytes of log could take a sieve past its 256 MB.

**The fix.** A deleted range remembers the sieve's last write before it, and a reader passes over any write that a later range has undone.

**The tests.** `RocksStoreTest.deletingRangesTakesNoRoomHoweverManyKeysTheyHold`. `randomChangesLeaveWhatTheyWouldInASortedMap` compares the store with a model.

**The cost.** A read that finds its key in a sieve now looks through that sieve's deleted ranges too, as one that misses always did. Most sieves have none. We did not measure it.

**A tester's attack on the latest fix.** We ran 3,588 deletions of objects among 14,504 writes on three real nodes, through 12 kills, stops and emptied disks, and compared 9,587 reads with a model. Nothing came back and nothing vanished; we did not fill a sieve.
