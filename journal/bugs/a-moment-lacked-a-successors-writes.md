# A moment lacked the writes of an owner that never uploaded

**Fixed.** An owner vouches only for what a majority has confirmed.

**How it showed.** An independent test of the backup paused a node for five seconds while the place was away. `export --at` a time in the pause then had a count of 1, where 6 had been confirmed.

**Cause.** The node woke, and vouched for the present before it heard of its successor. That successor's notice was only in its memory, and it lost the shard before it could upload.

**Fix.**

- A frontier counts only once a majority of each shard has said, after the cut, that it knows no later owner (`Frontier`). Rounds for every shard were rejected at first, since they would wake each idle one twice a second. One sum of epochs for each pair of nodes does the same (`Voters`), and real rounds are asked for only where the sums differ.
- An owner's first entry has its own notice, so any successor uploads it. A shard's notices are no longer limited to 256.
- A voter tells a new owner its time, so a slow clock seldom dates a write before a confirmed frontier.
- For the backups that exist, a reader ends a claim at the stamp of the next entry, if the next epoch has left no notice.

**What is left.** A new owner whose clock is behind, and which hears from no voter in time, can still date writes into moments that were whole without them. Those moments stay consistent, and had no write that was saved before them.
In a backup of format 11, a deposed owner's claim is still believed if the later entries are in a gap, or were uploaded over ten minutes later.

**Tests.** `BackupBacklogStoriesTest.anOwnerThatWasPaused…`, with the plant `unconfirmed-frontier`, and `FlawedBackupsTest`. `RestoreAudit` used to excuse every write of an owner that the backup did not know. Even so, 400 random seeds do not find this bug in the nodes of 2d95dd09: their clients seem always to give a deposed owner an entry that it cannot commit, which holds its frontier back. A check of idle shards too found nothing in 73 more, and was not kept.

**Cost.** Two small frames for each pair of nodes that share shards, at each cut, and up to 40 ms of lag. An idle shard without a majority now holds its node's frontier back, as a busy one did.

**Wrong guess.** We expected random seeds to go on catching the two plants of notices. One ran for nine minutes, since confirmation hides them. A story now stages a successor with a slow clock that hears no time.
