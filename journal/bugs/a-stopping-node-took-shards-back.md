# A node that was stopping took shards back

**Fixed.** A node that is leaving ignores an owner's invitation to claim. It still claims a shard whose owner is gone, after the other voters have had their turn.

**How it showed.** On an overloaded machine, a node got SIGTERM and handed its shards over. The others handed three of them back, five times in 2.5 s, and 23 requests in hand were closed unanswered when it stopped.

**Found by** the outside check.

**Cause.** To the balancer a node that has just given its shards away looks idle, and a follower accepted every invitation.

**Test.** `HandoverStoriesTest.aLeavingNodeTakesNoShardThatItIsOffered`. The overloaded run was not repeated.

**Cost.** An owner that invites such a node pauses for up to 70 ms in vain. Nodes that are all stopped at once each wait out the three seconds of their handover.

**Review.** It held with two nodes leaving, and with a dead owner. It had one more cost: a lender that was leaving ignored a stranded claimant's invitation too, so with a stalled snapshot the shard was shut for 2 s and not 10 ms.
A leaving node now accepts an invitation in an epoch from which it has had no append, since only a claimant sends one then (`Follower`). It hands the shard on afterwards, as it does any other.
The test is `HandoverStoriesTest.butItTakesOneFromAClaimantThatIsWaitingForItsSnapshot`.

**A tester's attack on the latest fix.** The tester sent SIGTERM to two of four nodes within 0.3 s, three times under load, and both left within a second with no write lost or doubled. The tester only read the case of a stuck claimant, and did not stage it.

**A tester's attack, at fd075b4.** It held in four rounds: one node was paused through 135 MB of writes, a second killed, and the third sent SIGTERM as the first woke; once the coordinator was killed too. The lagging node claimed and installed snapshots,
and the leaving one claimed, served and was gone within 4 s. No write was lost. The tester did not stall the snapshot itself, and the logs do not show whether an invitation caused the claim.
