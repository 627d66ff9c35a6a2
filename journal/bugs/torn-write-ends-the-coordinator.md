# A torn last write kept the coordinator from ever starting

**Fixed.**

**How it showed.** The cluster lost power during a takeover, and one page of the coordinator's last, unsynced write missed the disk. The member then exited at every start, with "no member of the coordinator has an undamaged copy of its data".

**Found by** an independent test of replication and storage, on real processes at 965d927b.

**The cause.** ZooKeeper takes a record for torn only if its end is missing. Any other tear fails a checksum, and we took every failure to load for damage. With three members a torn copy counted as none, so a lagging one could have won.

**The fix.** ZooKeeper's log does not say where a sync ended, and a reboot takes the mark away. So each move of the mark now also goes to a small file beside the log, which is synced before the acknowledgment (`SyncedFile`).
A copy that does not load is cut back to that transaction, and loaded again (`TornTail`). A bad record before that point is still damage. The file counts only for its own epoch, since 0.1.0 ignores it and may have run since.

**Not chosen.** Cutting at the first bad record, or wherever a sector is all zeros: damage early in the last file would then roll the coordinator back. Leaving the new file unsynced: that saves the cost below, but guesses about the last half minute.

The file is written whatever format the cluster stores. A member needs it before it can read that number, and ZooKeeper's own files are unchanged.

**The cost.** Each of the coordinator's commits takes two syncs in place of one. No client's write waits for those. A tear that 0.1.0 left behind is still taken for damage.

**The tests,** in `EnsembleMemberTest`: `aWriteThatAPowerCutToreOnEveryMemberIsCutOff`, with one member and with three, and `soIsANewFileOfTheLogWhoseFirstPageMissedTheDisk`. `damageToAWriteThatWasSyncedIsNotTakenForATearAfterAReboot` guards the other side.
