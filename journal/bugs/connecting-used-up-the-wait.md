# Connecting used up the time that a timer waits for a repeated call

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** The 800 ms that a timer waits for a call in doubt ([001](001-approved-hold-expires.md)) now stand still while the node has no connection to write the call on.

**How it showed.** With the provider behind HTTPS on an overloaded machine, 67 approved holds expired after a kill of all nodes. Their shards served from 22.5 and 22.7 s past the minute,
and no call reached the provider until 23.4 s, although it repeats its answers at once.

**Cause.** The wait began when the runtime handed the attempt to the transport. A new process had then still to start its threads, read the trust store, dial and shake hands.
The record does not say how the 0.9 s were divided among those.

**Fix.** The transport tells the loop that attempts are in a pool with no connection, and `Doubts` does not count such ticks. That ends as soon as an attempt fails, so a
service that refuses connections delays nothing further. A node whose application has an HTTPS destination also sets up TLS as it starts (`OutsideTlsTest`).

**Tests.** In `SlowTransportTest`, two tests failed without the fix, and four guard the bounds. `HttpCallsTest` has `theLoopIsToldWhileACallWaitsForItsFirstConnection`.
The check that showed the bug passed afterwards, with 6,474 holds answered in time, but at a load of about 50 and not 200.

**Cost.** After a takeover or a stall, timers in doubt are later by as long as connecting takes. A service that neither accepts nor refuses, or never ends its handshake, delays them until the
first attempt times out and 800 ms more, and for ten seconds at most. Their objects' requests wait or are refused meanwhile. We prefer that to expiring a hold that was paid.

**Further connections no longer count either.** A review found that the wait ran on once a pool had one connection, although after a takeover HTTP/1.1 needs one for each call. `CallTransport.unwrittenNanos` replaced that yes or no.
It gives the age of the oldest attempt that is unwritten, for whatever reason. Attempts are written in order, so `Doubts` stops the clock only for those that are no older, and new calls that queue delay no doubt
that has been written. The tests are `SlowTransportTest.theWaitForAFurtherConnectionDoesNotCountEither` and `HttpCallsTest.andWhileOneWaitsForAFurtherConnection`. The cost above now also falls on a service that takes no further connections.

**The lateness is open, and has no fix.** Until it ends, a dial that will hang looks the same as one that is slow. If the timer fires within the contract's second, an approved hold expires behind the slow one.
`SlowTransportTest.aDialThatHangsMakesNoTimerASecondLate` is expected to fail. It is the first second of `aServiceHasItsWholeTimeOnceTheNodeHasConnected`, with the opposite demand.

**What still counts against the service** is connecting after an attempt that got no response. A refusal by status [no longer does](a-repeat-queued-behind-refunds.md).
That can go on for as long as a service is unwell, and would then make every expiry in doubt ten seconds late.
`SlowTransportTest.anApprovalBehindASlowDialAfterARefusalStillComesBeforeItsTimer` shows the approval that this can lose, and is expected to fail.

**What was tried for that.** We let the wait stand still for unwritten attempts whether or not the service had failed lately. The approval then came first, but `norDoesDiallingAgainAfterARefusalCount` and
`aServiceThatRefusesConnectionsDelaysATimerByLessThanASecond` failed: an expiry was no longer within its second while a service was down. So we undid it. No rule can pass all three, because for 900 ms
the first of those two has the very history of the expected failure, and demands the expiry that the latter forbids.

**Without the fix.** `andWhileOneWaitsForAFurtherConnection` failed once only a pool with no connection reported its wait. `theWaitForAFurtherConnectionDoesNotCountEither` failed once `Doubts` ignored the report, and `OutsideTlsTest` once the warm-up was taken out.
