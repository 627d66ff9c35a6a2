# Calls stayed at a provider's old address

**Fixed.** Once attempts at an address have only failed for ten seconds, a pool looks the name up again, and gives one failing call a second try at another address. It moves only if that call is answered there.

**How it showed.** Found by a tester of the outside calls. The provider's name moved, and the front at the old address stayed up and answered 503. Three minutes later no call had reached the new one, so no hold was paid.

**Cause.** A name is looked up only to dial, and a connection was retired only when idle or silent. The retries kept it from being either. A name's second address was likewise tried only if a dial failed.

**Fix.** Each pool counts by address (`Outages`), so answers from the new address do not hide failures at the old. Any status that the destination does not count as an answer is a failure.
`Scout` then makes one connection aside, which changes nothing for other dials. A call that fails at the old address, and not for the first time, is sent again on that connection before its outcome is reported.
So no attempt is taken away from the address in use, and an approval at the other is never dropped. A refusal there does not replace the first outcome, which may be in doubt.
After an answer, dials go to that address for as long as the name has it, and calls under way finish on their old connections.

**What failed first.** Testers broke two earlier mends, each with one call that is always refused and little other traffic. Holds expired unasked, although the provider was well.

- The first left the address after the ten seconds, even for a silent one.
- The second left it once a connection to the next had been made. But a standby that answers 503 accepts connections too, and all dials went to the next address while that trial hung.

A greatest age for connections would have cost a healthy provider thousands of handshakes a minute. A probe with a copy of a call could have been approved with nobody to hear it.

**The third [left a lone call behind](the-scout-was-closed-before-its-try.md),** which is mended.

The scout also [held back an answer that had found no room](the-scout-held-back-a-dropped-answer.md), and [passed the rate](second-tries-passed-the-rate.md).

**Tests.** `ScoutTest`, `OutagesTest`, and `HttpCallsTest.connectionsToAnAddressThatKeepsFailingAreLeftForTheNamesNextOne` with the one after it.
With no trial ever begun, that test and `ScoutTest.callsFollowANameThatHasMovedAndNoAnswerThereIsDropped` failed. The other two of `ScoutTest` failed on the second mend.
On real processes, the first case and the testers' three held, once each.

**Cost.** During an outage each pool makes one more connection, and sends one more request, every ten seconds. If the other address accepts that request and hangs, that one call's next repeat comes a time-out later.
The JDK remembers a name for 30 s, so following a move takes up to about 50 s, and another ten for each further address that is no better.

**A tester's attack, at 8f615c05.** The tester reran the case of the idle connection once, and all five lone calls followed the name within 38 s; the tester read the hand-back for a lost or doubled report and saw none, and did not stage a silent second address.

**Later.** `Failover` has replaced `Scout` and `Outages`: see [calls by the batch](../calls-by-the-batch.md).
