# A coordinator that was rolled back to an old copy served, and nodes deleted the good copies

**Fixed, with one limit.** Nothing runs under a coordinator that is known to have gone back in time. A member whose mark proves it does not vote (D6). A node that
proves it from its own disk or memory leaves a notice in the coordinator, which stops every other node (D7). The way out is a rebuild.

**How it showed.** Repair moved a shard to two other nodes, and more writes were saved. Everything was killed, and the coordinator's folder from before the repair was put back.
The replaced voters reopened the shard with five writes of ten, and the others deleted their copies, because the record left them out.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**Cause.** The member logged that its disk was behind its mark, erased the mark and served. Nodes compared only the epoch of their log with the record's, and a change of replicas does not raise the epoch.

**Fix.**

- The member keeps its mark, and does not start from a copy behind it. One member's mark can count a write that was never committed, so a member of an ensemble waits, and joins if the others
  form a quorum. Empty disks are exempt, because a rebuild begins with them.
- One node's refusal stops all of them. Otherwise the rest would take the refusing nodes for dead, repair around them, and invite the operator to accept a loss.
- A record must be one that could have been made from the remembered one: neither number falls, and an epoch keeps its owner. Ordering by epoch and version is not enough, since one claim
  gives an old record a higher epoch than the true one. For the same reason a rebuild refuses two histories whose voters differ.
- Nodes do not write their newer records back. That would not mend run numbers, barred names, or epochs that only absent nodes know.

**The limit.** By R2 every majority of the old voters holds a witness. If those witnesses are gone too, through old disks or an accepted loss, old data can be served until a node that
knows better starts. No fix is possible for that. The machines that run are then exactly as a power cut at the time of their copies would have left them, and after one they must reopen (D4).
To tell the two apart, every shard would have to wait for every node that ever joined, and even that misses a node which joined later.
`LostWitnessStoriesTest.aShardDoesNotServeOldDataWhileEveryNodeThatKnowsBetterIsDown` shows it, and is expected to fail. The argument is not in the model, and no seed rolls the coordinator back.

**Two histories cannot both be kept.** Once old data has been served, each side may have confirmed the same seat to another buyer, at the same version. No state of that object agrees with both answers, and the runtime cannot merge an application's rows.
Nor can objects that only one side changed be carried over, since their messages and their keys tie them to others. So a rebuild refuses until the operator has chosen a side, and the other side's folders are kept.
It takes the limit above, so nothing within the fault model leads here. `LostWitnessStoriesTest.aRebuildOnOneHistoryKeepsWhatTheOtherHadConfirmed` shows the loss, and is expected to fail.

**A second history that overtakes the true one** in both numbers passed for its continuation, so the nodes that knew better deleted their copies and said nothing. That is fixed.
Only the node itself writes its notes of progress (D9), so other nodes cannot make up for lost ones. It keeps their count in the file `receipt`. If the coordinator has fewer, and any record
differs from the one that the node remembers, it leaves the notice and keeps its copies. We chose not to stop on lost notes alone, which would have made a harmless rollback cost a rebuild.
The tests are `LostWitnessStoriesTest` and `JoiningTest`. It costs a small synced file every five seconds on a node that writes, off the loop.
It did not cover a node that noted nothing after the coordinator's copy was made, nor a rebuild. Those were [mended later](a-second-history-got-true-copies-deleted.md).

**A node that was cut off and never restarted** did not look at its receipt. Looking once after each break would not do: hints, claims and the next note run on other threads, and could take the second history's records,
or make up for the lost notes, before the look. So the node compares the count after every read of records and before it uses them, and writes a note only onto a count that it has compared (`RollbackGuard.vouchForReads`).
The tests are `JoiningTest.soDoesOneThatWasCutOffAndItTakesNoRecordOfThatHistory` and the one after it. It costs one more small read in each claim and each batch of hints, which we did not time.
A rollback that lost only notes now also stops the cluster if one of a running node's records changes before that node has looked.
Peers carry records too, which that fix [overlooked](a-paused-witness.md).

**Tests.** Three stories in `RebuildStoriesTest` that roll the coordinator back; `EnsembleMemberTest` for disks that went back; `JoiningTest`, `RecoveryTest`, `ShardMapTest` and `RebuildTest`.

**Cost.** The notice stops healthy owners too. A node reads its shards' records once more when it starts, and after each break in its connection.

**Review.** The case was run again, and held. A false alarm would stop the whole cluster, so we looked for one. With real processes and writes under way, we emptied all three members under running nodes,
and started a node under a new name on a barred node's folder. Neither stopped a serving node.
A second review took the members' refusal and the nodes' check out in turn, and saw their tests fail.
