# After an outage at a provider that caps connections, every new hold expired

**Found by** an independent trace of sales that did not recover from faults.

**How it showed.** A sale needed 70 of its provider's 120 connections, and the provider was down for 15 s. From then on each charge left 10 s late. All 5,246 holds that were made 45 to 60 s after its return expired, and no buyer was refused.

**Cause.** `Slots` shared out the destination's concurrency of 8,192, which was never used up. The real wait was below it, in the pool's one queue, first come first served. The backlog filled that, and each hold that expired behind it added a refund.

**Fix.** Calls wait in `Slots`, which shares out [the connections that there really are](../calls-wait-in-one-place.md). While new calls wait, a kind's backlog of untried calls is assured of only an eighth of them.

**Cost.** Calls that have failed keep their equal turns, so some holds may get 429 until those are sent.

**Tests.** `FewConnectionsTest.afterAnOutageNewCallsPassTheBacklogWhichEnds`, and `CapacityTest` for the real transport.
