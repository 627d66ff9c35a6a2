# A jar was forgotten, and a repeat ran twice

**Fixed.** A node speaks only to a peer whose jar is in the history on its own disk.

**How it showed.** Two nodes were cut off from the coordinator. The third started a jar with a new route, and saved a payment on it, with those two as its replicas. Its disk and the coordinator were then lost.
After the rebuild and `accept-loss`, a jar with that route on another type was admitted, and the payment's repeat ran again.

**Cause.** What a jar stored reached the replicas over their links, and what it declared reached them only from the coordinator. Nothing ordered the two. A failure to save the history was also not tried again.

**Fix.** A link's handshake names the sender's jar, and the other end hangs up unless it has saved that jar (`Jars`). So every majority that confirmed a write also remembers the jar that made it.
A node tries each second to save the history, until it succeeds.

**Tests.** `UpgradeIT.aNewJarDoesNothingUntilAnotherDiskRemembersIt`, and `LinksTest.aPeerIsNotHeardUntilItsJarIsRememberedWhicheverEndDials`.

**Cost.** The handshake has one more field. A node that is cut off from the coordinator cannot speak to a peer that starts a jar which has never run, until it hears of it, so their shards may be unavailable meanwhile.

**Two ways were left,** both found by a review of the fix, and both now closed.

- A replica could get a write later from a third node, without meeting the jar. Now a connection carries the sender's history before its first frame, and again after each change. A receiver that lacks one of those jars stops reading until it has saved them (`Histories`).
  So every disk that has a write has its jar. The tests are `LinksTest.norIsAFrameTakenUntilAllThatItsSenderRemembersIsSaved` and `SchemaRecordTest.whatAPeerRemembersIsSavedAndPassedOn`.
  It costs the history's bytes on each connection, and may stop a link for one synced write when a new jar first runs. It is part of link version 5. Hanging up instead would have broken links at every upgrade.
- A coordinator that was put back with no shard's record changed stopped nothing, and lacked the jar, so a new node refused the peers that ran it. Now each running node puts back the jars that the coordinator lacks
  (`SchemaRecordTest.aRunningNodePutsBackAJarThatTheCoordinatorHasForgotten`). Until one has reconnected, a jar is checked against less, as after [any rollback with no witness](020-a-rolled-back-coordinator.md).

**Not taken.** A start that waits until other nodes have saved the history would not know whom to wait for, and would hold up a cluster that starts one node at a time.

**A tester's attack on the latest fix.** The outside case passes, and five new jars were brought in under load and faults with no failed save of a history and no wrong count. Learning a jar only from a third node, and putting one back into the coordinator, were read and not staged.
