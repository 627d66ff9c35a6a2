# After a short outage of a service, its calls never recover

For 25 s the payment provider accepted connections and closed them, as a load balancer with nothing behind it does. Then it was well, but no hold was ever paid again.
The node hung up about 10 ms after writing each charge, so cards were charged and the 200s never read. In one run 797 approved holds expired. No node had failed.
A burst of 12,000 holds against a provider that takes 64 connections led to the same state, with 1,045 approved holds expired.

**Found by** a tester of the clients and connectors, on real processes at 59f0a8b.

**Cause.** An attempt's time-out ran from when its pool got it, and the pool serves its oldest first. Once the queue was ten seconds long, every call was written with next to no time left.
The node's own hanging up then counted as a rejection, which kept dials at ten a second, and so kept the queue long.

**Fix.** An attempt may wait for a connection as long as its time-out, and has the whole time-out again from when it is written. A connection that the node gives up is then too old to count as rejected, if the time-out is a second or more.

**Test.** `HttpCallsTest.aCallThatWaitedForAConnectionStillHasItsWholeTimeOut` fails without the fix. Both cases were run again: all 1,600 and all 12,000 holds were paid, and the node hung up on none.

**Cost.** An attempt can keep its place in the destination's concurrency for up to twice the time-out. The service still sees no attempt last longer than once.

**Review.** Another tester ran the case with a provider that hangs for 25 s and then takes 1.5 s for each charge. All 1,600 holds were paid.
