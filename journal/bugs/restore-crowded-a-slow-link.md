# `restore` never ended over a slow link

**Fixed.** After a round in which most shards ran out of time, the command sends half as many at once, down to one.

**How it showed.** A tester of the operator's tools saw chunks fail over 8 Mbit/s, and suspected that a larger restore would never end. A test with a fake clock then showed the command giving up. Nothing was lost.

**The cause.** Sixteen chunks of 512 KiB shared the link, and each had 15 s. Below about 4.5 Mbit/s they could all fail, in every round.

**The fix** is in `Restore`. Each halving renews the two minutes of patience, which happens at most four times. Longer time-outs would not have done, since the node also gives a request only 15 s to arrive.

**The test.** `SlowRestoreTest.afterFourRoundsOfTimeOutsTheShardsGoOneAtATime` was seen to fail without the fix.

**The cost.** The command never widens again, so a paused node that owns most of the remaining shards can slow the rest of a restore. The link must still carry one chunk in 15 s: about 0.3 Mbit/s, or more if single values are larger than a chunk.

**A tester's attack, at ea777e01.** A restore of 16 shards and 9 MiB over a link shaped to 2 Mbit/s narrowed to 8 at once and ended in 62 s with equal checksums, in one run.
