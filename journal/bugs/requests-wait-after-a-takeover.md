# Requests waited after a takeover

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Fixed.** For ten seconds after a takeover or a stall, a busy object with a call that hung kept nearly every request for up to 300 ms. A client with a fixed number of connections then got
only three or four answers a second on each, and its own queue grew to seconds. No answer was wrong, and nothing was lost.

**How it showed.** `./holdfast bench sale --rate 5000 --watchers 5000 --duration 20s --at 8s:kill-owner` had a p99 of 95 to 159 ms at fbaa771, and of 4.0 to 5.4 s at a4cb2822, in three runs of three
on a quiet machine. The longest gap between answers was only 315 ms.

**Found by** the measurement of [what the fixes cost](../what-the-fixes-cost.md).

**The cause** was that rules A2 and A3 in [the architecture](../../docs/architecture.md#calls-and-their-time-outs), the mends of [001](001-approved-hold-expires.md) and [002](002-overdue-holds.md), overlapped by 300 ms.
While an inherited call's attempt hangs, every timer of its object waits until it is 800 ms late. A request waited for the timers that were 500 ms late. The sale leaves ten payments a second unanswered,
so the hot show always has such an attempt, and nearly always a timer between those two marks. The wait that was recorded as an occasional cost falls on every request, until the doubt ends after ten seconds.

The seconds are spent in the client. The benchmark has 800 connections for this rate, enough for 160 ms of requests, and each carries one at a time. At about 250 ms each they carry some 3,200 requests a second,
against a demand of over 5,000, and latency counts from when a request should have been sent.

Two smaller runs at cbcc983e, on a busy machine, confirmed this. Both had `--rate 1000 --abandoned 0.01 --watchers 100 --other-shows 100 --other-rate 20 --duration 24s --at 8s:kill-owner`, so again ten unanswered payments a second.
With the default 160 connections the p99 was 3.6 s, and so was that of the time until a request was first sent. With `--connections 1500` the rate was carried, and while holds were expiring each second's p99 was 328 to 375 ms.
In both, the waiting ended ten seconds after the takeover.

**The fix.** A request now passes timers that are up to 900 ms late (`WaitingRoom`), so the two rules no longer overlap. One that comes a second after a hold's time still finds it expired, as the contract demands.

**The test.** `RequestsBehindDoubtsTest.anInheritedCallThatHangsLeavesAConnectionItsRate`. Without the fix one connection gets 17 answers in five seconds, and with it all 500 that the test asks for.
At 124aef8 the same sale had a p99 of 177, 643 and 114 ms in three runs.

**The cost.** A request may see a timer 900 ms late, where the first mend of 002 allowed 500. That leaves 100 ms of the contract's second for a difference between the clocks of the owner and of whoever asks.

**Rejected.** To stop waiting for an attempt that has hung for long would expire holds whose slow repeat is still answered in time, which is the worse bug.

**Review.** In 1,000 storms, no request that came over 900 ms late passed a timer. One that is let in just before can be answered later: behind a worker that stalled for 250 ms, a request that came at 890 ms was told "held" at 1.14 s.

**That is open, and no fix is possible.** The answer was true when the request came, within the contract's second. Looking again when the turn begins would only narrow the gap, since the answer then waits at the gate and on the
network, for any length of time. Refusing it at the gate would leave the network. `RequestsBehindDoubtsTest.noAnswerThatLeavesASecondAfterATimersTimeIsFromBeforeIt` is expected to fail.
