# A short pause made one show's expiry wait for another's slow charges

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** An attempt that has only met a stall, and is still under way, no longer counts as standing in a crowd.

**How it showed.** Found by a tester of the core promises. A busy show had 600 slow charges under way, and a quiet show on the same node had one that got no answer. After a pause of 350 ms, with no takeover,
the quiet show's hold expired 5.2 s late, and a read of that show took 4.2 s.

**Cause.** A stall puts every call under way in doubt ([001](001-approved-hold-expires.md)), and timers waited for as long as any crowd of 128 such calls was being answered. That rule is for repeats, which queue
behind each other. These were first attempts, whose answers are read as soon as the node wakes.

**Fix.** `Doubts` keeps them out of the `Crowd` until they fail. A timer still waits until the transport has [reported what had come](calls-thread-stalls.md), and for its 800 ms.

**Tests.** `TimeOutsTest.aStallDoesNotMakeATimerWaitForItsNeighboursSlowCalls`. `butACrowdThatTimedOutInTheStallIsAwaited` guards the case in which the answers are really lost.

**Cost.** None was measured.

**A tester's attack on the latest fix.** The tester read the change, and nine pauses under load expired no approved hold; the tester did not rerun its case or time expiries after a pause. After a kill, a neighbour's crowd still delays an expiry by 7 s.

That [is mended](a-neighbours-crowd-shuts-a-show.md).
