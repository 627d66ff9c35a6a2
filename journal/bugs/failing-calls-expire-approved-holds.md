# Calls that kept failing let a timer pass an approval that nobody had asked for again

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended, but for a call that the new owner has sent once and had refused.** A timer now waits, however long, until its owner has attempted each of its object's calls in doubt ([001](001-approved-hold-expires.md)).

**How it showed.** Found by a tester of the fixes, in two ways. A provider approved five charges, their owner was killed with the answers unread, and all five holds expired. The new owner first repeated the charges eight seconds later.
In one case 8,400 refunds were hanging, and had taken every slot. In the other, 450 refunds were being refused, so the service counted as down and got only 50 calls a second.

**The cause.** A timer waited for a call that had had no attempt only "while the queue moves". Calls that failed or hung made the queue seem to stand still, although the provider would have answered the charge at once.

**The fix** replaces that guess with a rule, and then sees to it that the wait is short.

- `Doubts` holds the timer until the attempt has begun, and gives each such attempt its 800 ms, also at a service that counts as down. All the reckoning of whether the queue moves is gone.
- Once a timer waits, these attempts are urgent (`Dispatcher`). The rate for a service that is down does not apply to them, and other repeats leave an eighth of the slots free. The destination's own limits still hold.
- A call that is on disk behind a full window is fetched for its attempt (`FetchedCalls`), and one that leaves the window keeps its place.

**The tests.** `FailingNeighboursTest` has both cases, in memory and on disk, and a service that is wholly down. `TimeOutStormTest` now also runs each storm with the other calls refused, and with them hanging.
Both kinds of storm failed before the fix. It used to excuse a hold if any call was refused after its time, and now also requires that the hold's own call was refused. Both outside cases now pay all five holds, and 3,000 seeds pass.

**The cost.** A service that is down gets one attempt at each call in doubt of an object whose timer is due, from each new owner, as fast as the destination's limits allow. Retries and inherited calls can use only seven eighths of the slots.
If the calls of waiting objects, or new calls, hang in all the slots, those objects' timers wait for the time-outs, ten seconds for each round, and so do their requests. That is [the lateness behind a backlog](expiry-behind-a-backlog.md).
Calls on disk cost a further scan, and one may be sent twice, once fetched and once from the window.

**Narrowed since.** A last chance used to queue behind all of its object's refused calls. Each kind of call now has [its own turns](the-reserve-starved-a-retry.md), so refused refunds delay no charge
(`FailingKindTest.aLastChanceDoesNotQueueBehindItsObjectsRefusedRefunds`, which failed before).

Nor do [urgent repeats that hang](urgent-repeats-took-the-last-slots.md) take its slot any longer.

**What remains.** The provider refuses the new owner's repeat of a charge. It then recovers for that charge, but goes on refusing hundreds of the show's other charges and answers nothing. The last chance queues with theirs, at 50 a second, and the timer fires after 800 ms without it.
So it does if hanging calls leave it no slot, or if failing calls have pushed it out to disk. `FailingNeighboursTest.aChargeThatWasRefusedOnceIsRepeatedAgainBeforeItsTimerFires` is expected to fail.

**No fix for that keeps every promise.** The runtime cannot tell which of an object's calls a timer goes with, nor which of many alike the provider would answer now. It would have to repeat all of them after each timer's time.
In a long outage, a show with a stream of expiries would then either send its whole backlog five times a second, which floods a provider that is down, or stay shut until the outage ends.

**A tester's attack on the latest fix.** On real nodes, calls that were on disk were fetched and answered before their timers, no show stayed shut for good, and a destination with 64 slots never had more than 64 calls at once (at a rate of 50, the provider counted at most 55 in a second). But with 7,400 refunds hanging, the new reserve held back a charge's repeat and five approved holds expired that 88691567 paid, and a fetched call that met one 503, or whose handler threw once, was not sent again before its timer fired.

[The first](the-reserve-starved-a-retry.md) and [the second](a-fetched-call-gets-no-second-try.md) of those are mended.
