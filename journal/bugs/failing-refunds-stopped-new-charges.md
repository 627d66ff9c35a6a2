# A burst of failing refunds stopped a node's charges for minutes

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended, but for charges that are on disk behind them.** At a service that counts as down, a new call of each kind that is not having its turn now goes first, and its answer lifts the limit.

**How it showed.** 5,000 holds were released while the provider answered refunds with 500. Of 100 holds that were then made on another show, all expired after two minutes, and not one charge had reached the provider. No node failed.

**Found by** a tester of the calls, on real processes at fd075b4.

**Cause.** After 64 failures the service counted as down, and got 25 new calls a second from one queue. The charge whose answer would have lifted that limit stood behind all the refunds.

**Fix.** It has three parts.

- `UntriedKinds` sends the newest call of each other kind ahead. That must not move [the mark](expiry-behind-a-backlog.md), or the next owner would doubt the whole backlog, so the call is first saved as an exception (`Marks`).
- The shards of a node take turns with their new calls. That alone did not mend the tester's case, whose two shows shared a shard.
- A service that has answered within the last second does not count as down. A storm of `TimeOutStormTest` showed the need: a charge's last chance queued behind refused calls, although the service was answering others.

**Tests.** `FailingKindTest.aNewChargeDoesNotWaitForItsShardsNewRefunds`, `SharedServiceTest.aNewCallDoesNotWaitForAnotherShardsNewCallsThatFail` and `FailingNeighboursTest.aLastChanceIsNotSlowedWhileTheServiceAnswersAnything` each failed without their part.
`FailingKindTest.theNextOwnerDoubtsThatChargeAndNotTheRefundsThatItPassed` keeps the exception.

**Cost.** A service that goes down is called at full speed for up to a second longer, and one that refuses only some calls is not slowed at all while it answers one a second. Each call still backs off.
The record of marks has a new version, which [needed new formats](an-earlier-build-opened-a-later-folder.md). After the upgrade all open calls are in doubt once.

**A tester broke the first form of this** with [one charge that stayed pending](one-pending-charge-kept-the-others-back.md), which is mended. So is [the doubling pause](pending-charges-doubled-the-wait.md) that this mend brought.

**What remains.** If the refunds that have had no attempt fill their shard's memory for calls, which takes tens of thousands, its charges are on disk behind them. They wait until another shard's call is answered, or their turn comes.
So do new calls of the kind that is failing. `FailingKindTest.norWhenItIsOnDiskBehindThem` is expected to fail.

**A tester's attack, at 8f615c05.** The case of one pending charge passes; in 15 rounds behind failing refunds the tester killed the owner 14 times as a charge reached the provider, and all 38 of those holds were paid; but 18 pending charges in 36 s stretched the pause so that 50 holds of 10 s expired unsent, in 2 of 2 runs.
