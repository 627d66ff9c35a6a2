# A copy that made its own disk short started over for ever

**Fixed.** Found by an independent test of the core, on real nodes. [The fix for short disks](timers-filled-a-short-disk.md) had caused it.

**How it showed.** A follower of a shard of 300 MB died, and the only spare had 800 MB free. Seven snapshots began in two minutes, and the shard stayed at two copies. Release 0.1.0 healed in 19 s.

**The cause.** Near the snapshot's end the spare became short, so the move was called off. That deleted the copy, so the spare had room and was chosen again.

**The fix.** A short node begins no copy, but finishes those that it has begun. One is called off only if it exhausts the disk, or if it would leave most voters short where most now have room (`Repair.lacksRoom`).

**Not chosen.** Calling it off if another node has room. Two small spares would take turns for ever.

**The cost.** A move can leave its new node short of disk, which raises that node's alert.

**A copy that did not fit** was still tried again after each grace period. Its owner now remembers how much it had taken, and asks that node each second what it has to spare. It tries again once that is more, or else after 2, 4, 8 and then every 16 minutes, since the shard may have shrunk (`Misfits`).
Copies may share that room, so each early try doubles what the next waits for. The same holds for a voter's snapshot. `AilingDiskStoriesTest.aCopyThatDidNotFitIsNotBegunAgain` had been expected to fail. On real nodes with a grace of 5 s, three copies were begun in 90 s, and an enlarged disk was filled within a minute (`a-copy-that-does-not-fit-starts-over.py`, run once).

We first had only the waits, and a seed stayed a copy short for minutes after its disk was freed. We then doubled the room that had been reported, and a try that met a stale word of exhaustion waited for ever more.
A new owner knows nothing of earlier tries. `status` still does not name the disk, though that node's log does.

**The tests** are `AilingDiskStoriesTest.aCopyThatMakesItsDiskShortIsFinished`, which fails without the fix, and the two after it. The tester's case healed in 19 s, with one snapshot.
