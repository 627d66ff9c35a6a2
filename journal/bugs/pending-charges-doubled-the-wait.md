# A trickle of pending charges left new ones behind failing refunds

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended, but for a charge that a failing one follows at once.** The pause between the calls of a kind that go ahead is now always 250 ms.

**How it showed.** 5,000 refunds were getting 500. For 36 s, one charge every two seconds stayed pending. Then 50 holds of ten seconds all expired, and none of their charges had reached the provider, which would have approved them.

**Found by** a tester of the calls, on real processes at 8f615c05. It was a gap in [the fix for failing refunds](failing-refunds-stopped-new-charges.md).

**Cause.** `UntriedKinds` doubled a kind's pause with each call that it sent ahead, up to 409 s, because an outbox could save only 16 exceptions to [its mark](expiry-behind-a-backlog.md).

**Fix.** The doubling is gone. `Marks` keeps up to 1,024 exceptions, and when those are used up the mark moves past the call. That is always safe, since it only puts more calls in doubt. The record's format is the same.

**Tests.** Both cases of `FailingKindTest.orIfManyHaveOneAfterAnother` were seen to fail without the fix, and the second also fails if the mark does not move.
`theNextOwnerDoubtsAChargeHoweverManyWentAheadBeforeIt` takes the shard over on either side of that limit. On real processes the tester's case then paid all 50 holds, in one run.

**Cost.** At a service that is down, each kind that is not having its turn writes a record of up to a few kilobytes four times a second. Its calls stay within the 50 a second.
After four minutes of that at the soonest, a new owner would doubt the backlog that was in memory, so its timers would wait for one attempt at each of those calls.

**What remains.** Only the newest call of a kind goes ahead. If that one fails, and an older one would have been answered, the older waits for its turn or for a later call's answer.
Sending them all ahead would need a second queue, which we did not risk. `FailingKindTest.norIfOneThatFailsIsMadeJustAfterIt` is expected to fail.

**A tester's attack, at e7fbcd98.** The tester reran the first case and the two before it once each at e7fbcd98, and they held. Two new cases broke the fix. With syncs of 5 ms and 1,000 holds a second, no charge went ahead of failing refunds for 6 and 15 s (50b9371e failed too). With syncs of 3 ms, a 20 s sale in an outage put the untried backlog in doubt, and the next owner kept the show shut until 17 s past a hold's time, in 2 of 2 runs (50b9371e: 0 of 2).
