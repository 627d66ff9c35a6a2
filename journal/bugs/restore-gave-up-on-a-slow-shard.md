# `restore` gave up at the first failure of a shard that had been loading for two minutes

**Mended.** Each chunk that is saved counts as progress.

**How it showed.** Found by a tester of the operator's commands, by reading, and then shown with a fake clock. The command promises to carry on through the loss of a node. With large shards it ended at once, with "shards are not open yet". Nothing was lost.

**The cause.** Its two minutes of patience ran from when a shard last opened.

**The fix** is in `Restore`. A shard that always breaks off halfway would now keep the command going for ever, so its chunks count only in its first ten attempts.

**The test** is `RestoreTest`. **The cost:** such a shard is sent ten times before the command gives up.

**A tester's attack, at fd075b4.** It held. Over 8 Mbit/s a restore of 69 MiB met many failed chunks, ran for 210 s and finished with the right data; so did 15 MiB over 2 Mbit/s. It was up to three times slower than the backup, since 16 chunks share the link,
each has 15 s, and one that fails sends its shard back to the start. By reading, larger shards on such a link may never finish. Ten false starts were not staged.
