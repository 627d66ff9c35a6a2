# One show's slow answers make a neighbour's expiries late after a handover

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Open. Nothing is lost.** After a change of owner, a show with an unanswered charge can expire its holds up to ten seconds late, and its requests wait meanwhile. It takes no outage and no queue.

**How it showed.** A provider took every call at once, and decided 600 charges of one show within 1 to 9 s. Another show of that shard had one hold, whose charge was never answered. After a plain stop of the owner,
that hold expired 5.6 s late, and a read of its show took 4.6 s. With 20 charges it was 0.85 s late. In a rush, the balancer's own handover made 363 expiries up to 2.1 s late.

**Found by** a tester of the core promises, on real processes and in the record of a run under load.

**Cause.** It comes of the mend of [001](001-approved-hold-expires.md). While 128 or more of a node's attempts in doubt are open, `Crowd` takes any answer for a queue that moves, and `Doubts` holds the timers of every caller with an open attempt.
One answer every 800 ms is enough.

**What failed.** We tried to let a caller's timers go once an attempt that began later than its own had been answered, since that suggests that its call is in no queue. The late expiry was gone, and an approved hold expired instead:
a provider with several queues, or several connections, answers out of order. The owner sees the same in both cases until the last answer comes or does not, so no rule can be on time in one and keep the hold in the other. We would rather be late.

**Tests.** `TimeOutsTest.aNeighboursSlowAnswersMakeNoTimerASecondLateAfterATakeover` is expected to fail. `anApprovalIsAwaitedInACrowdEvenIfLaterAttemptsOvertakeIt` has the same history with an approval at its end, and failed under the attempt.
