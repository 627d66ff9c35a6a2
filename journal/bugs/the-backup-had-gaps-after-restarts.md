# The continuous backup had gaps after restarts and takeovers

**Fixed.** What is not uploaded yet is [part of the shard](../the-backups-backlog.md).

**How it showed.** The outside check met gaps of 2 s after a handover to a new copy, and of 24 s after two replicas had crashed. On separate machines, a power loss at the full rate left 68 s that could not be restored.
A review of the design read two more ways: a voter that lends a snapshot let go of the entries before it, and a quiet shard's ledger is up to 5 s old.

**Cause.** The entries waited in the log that replicas retain for followers. A restart drops that, and a snapshot lacks it.

**Fix.** Each entry stores itself as a row. `LogServer` also takes the lesser of the two positions, which matters only until an upgrade is finished, and has no test of its own.

**Tests.** `BackupBacklogStoriesTest`. Seeds of `simulate --backups` fail for any gap that has no stated cause, and catch the plant `unkept-backlog` at the first. The outside judge no longer excuses a gap near a kill of all nodes.

On real nodes, 24 moments were whole across an upgrade from 2d95dd09 by restarts in turn, and a kill of all nodes while the place was away.

**A mistake on the way.** The new stories first took the name of the sale's `BacklogStoriesTest`, and so replaced its seven stories for an hour. A review of another change noticed, and they are back.

**Cost.** Format 12, and see the design's file.
