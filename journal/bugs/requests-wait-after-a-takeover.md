# Requests wait after a takeover

**Open.** For ten seconds after a takeover or a stall, a busy object with a call that hangs keeps nearly every request for up to 300 ms. A client with a fixed number of connections then gets
only three or four answers a second on each, and its own queue grows to seconds. No answer is wrong, and nothing is lost.

**How it showed.** `./holdfast bench sale --rate 5000 --watchers 5000 --duration 20s --at 8s:kill-owner` had a p99 of 95 to 159 ms at fbaa771, and of 4.0 to 5.4 s at a4cb2822, in three runs of three
on a quiet machine. The longest gap between answers was only 315 ms.

**The cause** is that rules A2 and A3 in [the architecture](../../docs/architecture.md#calls-and-their-time-outs), the mends of [001](001-approved-hold-expires.md) and [002](002-overdue-holds.md), overlap by 300 ms.
While an inherited call's attempt hangs, every timer of its object waits until it is 800 ms late. A request waits for the timers that are 500 ms late. The sale leaves ten payments a second unanswered,
so the hot show always has such an attempt, and nearly always a timer between those two marks. The wait that was recorded as an occasional cost falls on every request, until the doubt ends after ten seconds.

The seconds are spent in the client. The benchmark has 800 connections for this rate, enough for 160 ms of requests, and each carries one at a time. At about 250 ms each they carry some 3,200 requests a second,
against a demand of over 5,000, and latency counts from when a request should have been sent.

Two smaller runs at cbcc983e, on a busy machine, confirmed this. Both had `--rate 1000 --abandoned 0.01 --watchers 100 --other-shows 100 --other-rate 20 --duration 24s --at 8s:kill-owner`, so again ten unanswered payments a second.
With the default 160 connections the p99 was 3.6 s, and so was that of the time until a request was first sent. With `--connections 1500` the rate was carried, and while holds were expiring each second's p99 was 328 to 375 ms.
In both, the waiting ended ten seconds after the takeover.

**The test.** `RequestsBehindDoubtsTest.anInheritedCallThatHangsLeavesAConnectionItsRate` is expected to fail. One connection gets 17 answers in five seconds, and none waits over 300 ms.
It gets 500, all that the test asks for, once the call has been answered or the ten seconds are over.

**What might mend it.** Nothing can while both rules keep their numbers, since a timer that must wait until 800 ms keeps a request that may not pass it after 500 ms. One of them has to move.

- Let requests pass timers that are up to 900 ms late (`WaitingRoom.SLACK_MILLIS`). That leaves 100 ms, where there are now 500, of the second that the contract allows an expiry,
  and weakens the half second that `Timers` promises to applications.
- Stop waiting for an attempt that has hung for long. That would expire holds whose slow repeat is still answered in time, which is the worse bug.
