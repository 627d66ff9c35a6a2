# A moment lacked the writes of an owner that never uploaded

**Fixed.** An owner vouches only for what a majority has confirmed.

**How it showed.** An independent test of the backup paused a node for five seconds while the place was away. `export --at` a time in the pause then had a count of 1, where 6 had been confirmed.

**Cause.** The node woke, and vouched for the present before it heard of its successor. That successor's notice was only in its memory, and it lost the shard before it could upload.

**Fix.**

- A frontier counts only once a majority of each shard has said, after the cut, that it knows no later owner (`Frontier`). Rounds for every shard were rejected at first, since they would wake each idle one twice a second. One sum of epochs for each pair of nodes does the same (`Voters`), and real rounds are asked for only where the sums differ.
- An owner's first entry has its own notice, so any successor uploads it. A shard's notices are no longer limited to 256.
- A voter tells a new owner its time, so a slow clock seldom dates a write before a confirmed frontier.
- For the backups that exist, a reader ends a claim at the stamp of the next entry, if the next epoch has left no notice.

- A reader of those looks as far ahead as it takes to meet the next owner, where it used to stop after ten minutes. If a gap hides the next entry, it refuses the claim's last ten seconds and any pause before them (`OldClaims`). Runs whose frontiers are confirmed say so in their names.

**What is left.** In a backup of format 11, a successor that never uploaded, and had no heir that did, has left no trace. The last moment is then whole, but older than its date. `FlawedBackupsTest` expects that case to fail.

**Tests.** `BackupBacklogStoriesTest.anOwnerThatWasPaused…`, with the plant `unconfirmed-frontier`, and `FlawedBackupsTest`. `RestoreAudit` used to excuse every write of an owner that the backup did not know. Even so, 400 random seeds did not find this bug: their clients always gave a deposed owner an entry that it could not commit, which held its frontier back. Now most seeds pause an idle owner while the others cannot reach the place (`Ambushes`), and read each shard by itself.

**Cost.** Two small frames for each pair of nodes that share shards, at each cut, and up to 40 ms of lag. An idle shard without a majority now holds its node's frontier back, as a busy one did.

**Wrong guess.** We expected random seeds to go on catching the two plants of notices. One ran for nine minutes, since confirmation hides them. A story now stages a successor with a slow clock that hears no time.
