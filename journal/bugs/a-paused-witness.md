# A witness that had been paused deleted the only true copies on a peer's word

**Fixed.** A node deletes or overwrites a copy only on a record that it has from the coordinator itself, since only those are checked against a rollback (D7).

**How it showed.** Found by a tester of the fix for [020](020-a-rolled-back-coordinator.md). Two voters were paused while the coordinator and the earlier voters went back, and made a second history that overtook the true one.
When they resumed, both deleted their copies, some 100 ms before they stopped the cluster. A rebuild found none of ten saved writes.

**Cause.** `RollbackGuard` vouches for what is read from the coordinator. But peers carry records too, and the node acted on both alike.

**Fix.** `ShardMap` knows which records came from the coordinator. There are four ways in which a follower gives data up, and each now waits for such a record, and asks for one.

- A node that a record leaves out stops taking part at once. It keeps the copy, and the record that it remembers, until then (`Replicator.leave`).
- A follower does not disown its copy (D4), cut its tail (T4) or take a snapshot before the coordinator has named the sender as that epoch's owner (`Replica.mayYieldTo`).
  A snapshot need not wait if the owner's log is known to hold all of the follower's.

A claimant's copying does not wait, since a hand-over must end without the coordinator. A node is named claimant by its own write, which is vouched for, or because it is in sync or has the better log.
We did not make nodes ignore their peers' records altogether: a voter that is cut off from the coordinator could then take no part in a takeover.

**A restart in between.** A node that the second history recruits must save the peer's record before it promises (R1), and that replaces the one which it remembers. At its next start the two records would agree,
and its lost notes would pass for harmless. So lost notes now also stop the cluster if a starting node's copy holds no entry of its record's epoch (`Rollback.findOvertakenCopy`).

A node that noted no progress after the coordinator's copy was made had no proof, which was [mended later](a-second-history-got-true-copies-deleted.md).

**Tests.** `LostWitnessStoriesTest`, from `witnessesThatWerePausedDeleteNothingOnAPeersWord` on, and `JoiningTest.soDoesOneThatHasSavedThatHistorysRecordOnAPeersWord`. `AcceptedLossStoriesTest.butOnlyOnceTheCoordinatorItselfHasToldItOfTheLoss` covers the wait before a copy is disowned.

**Cost.** A follower that has heard of a takeover only from a peer, and must cut its log or take a snapshot, stays behind until it reaches the coordinator. If the shard needs it for a majority, the shard waits too.
A copy that was moved away keeps its room on the disk for as long. Where a peer is quicker than the coordinator's hint, there is one more fresh read. A start reads the log twice more, which we did not time.
A rollback that lost only notes now costs a rebuild if a starting node had missed the first entry of an epoch. No format changed.

**A tester's attack on the latest fix.** The tester paused the coordinator for the 12 s after the witnesses resumed, so that they could hear only from peers, once with and once without killing and restarting them before it woke. Both times they stopped the cluster, and a rebuild found all ten saved writes; a witness that the second history recruits was not tried.

**Without the fix.** The stories of the cut tail and of the disowned copy each failed without their wait. A first draft of the latter passed without it, because the replica was offered a snapshot, which has a wait of its own.
With `findOvertakenCopy` finding nothing, the test in `JoiningTest` failed, and so did the restart in `norIsOneOverwrittenWhomTheSecondHistoryRecruits`.
