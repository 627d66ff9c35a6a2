# A second handover made a timer over a second late

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Fixed for handovers that can wait.** In its first ten seconds, an owner that has a timer over 50 ms late declines the balancer's proposals, and puts off the handover that ends a move.

**How it showed.** Found by the simulator, with seed 27143723 at 124aef8. A move of replicas ended in a handover just before a hold was due, and the balancer moved the shard again 300 ms later.
The provider kept failing the hold's charge, and the hold was still open a second after its time, though no node had failed.

**The cause.** Each new owner gives an inherited call 800 ms before its caller's timers fire (A2). It cannot know how long its predecessor has waited, and its predecessor's last attempt may have been answered. So the waits add up.

**The fix.** `Tenant.isSettlingIn`, which `Handover` and `Owner` ask. The ten seconds are the longest that an inherited call is waited for. They also keep a shard whose timers are always late, for want of a larger node, from being stuck where it is.

**The test.** `LostAnswerStoriesTest.theBalancerDoesNotMoveAShardWhoseTimerIsWaitingForAnInheritedCall`.

**The cost.** Balancing, or the last step of a drain, may come up to ten seconds later.

**What we did not do.** An owner that dies or is stopped cannot wait, so its successor still begins a wait of its own. So does the successor of an older owner whose timer happens to be waiting after a stall.
To cut that wait short could expire [an approved hold](001-approved-hold-expires.md), which is worse than to be late.
That remains **open**. `LostAnswerStoriesTest.norDoesThatTimersWaitBeginAgainWhenTheHeirDies` shows it, and is expected to fail.

**A tester's attack on the latest fix.** A drain of a node whose shards had thousands of overdue timers ended in 6 s, with no gap in writes over 0.1 s. The tester did not stage a timer that waits for an inherited call.
