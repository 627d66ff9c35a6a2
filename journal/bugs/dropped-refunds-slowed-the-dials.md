# Refunds that the provider hung up on starved charges of connections

`HangUps` and its test [have since been replaced](../calls-by-the-batch.md). The rest of this entry describes them.

**Mended.** A path on which a service keeps hanging up, while it answers another, no longer slows the dials.

**How it showed.** Over HTTP/1.1, a provider read each refund and closed its connection. The node then made about 38 attempts a second in all, and 1,772 of 2,000 holds expired.

**Found by** a tester of the calls, on real processes at fd075b4.

**Cause.** A new connection that ends with no word looks like [a service at its limit](a-short-time-out-slowed-the-dials.md), so each such refund brought the pool back to ten dials a second.

**What we tried first.** Closing a new connection stopped counting while the service also hung up on old ones. A tester broke that both ways, with [a provider that has no keep-alive](dropped-refunds-without-keep-alive.md) and with [one that was really full](hang-ups-undid-the-dial-limit.md).

**Fix.** `HangUps` goes by the call's path, without the parts that vary. A path on which connections are closed again and again, while another is answered, is taken to be the cause, and slows no dial.

**A pool that had never had an answer stayed slow,** as a review found, and a new owner's pool is often such a one. The charge whose answer would have told the two cases apart timed out behind the refunds, unsent.
Now, after a hang-up, the next connection goes to the oldest call of a path that has met none (`Pool`).

**Tests.** `HttpCallsTest.evenIfItHasAnsweredNoneYet` was seen to fail without that. The charge of `butOneThatHangsUpOnSomeCallsIs` then got through even with no path ever blamed, so that test now also requires that every refund is sent, and fails again without the blame.
`HangUpsTest` has the rule's limits. It was seen to fail with each of five parts taken out in turn: the blame itself, the need for a second hang-up, the need for an answer on another path, forgiving a path that is answered, and ignoring what varies.
After the last change, the testers' cases of a provider without keep-alive and of one that is full paid all their holds, in one run each.

**Cost.** After each hang-up that slows the dials, a pool may look through all its waiting calls once.

**What remains.** If the service hangs up on some calls of the very path that it answers, it cannot be told from one that is full, and the dials are slowed. Connections that are open carry on.
Our first attempt, above, showed what is lost by guessing otherwise. `HangUpsTest.hangUpsOnSomeCallsOfThePathThatIsAnsweredSlowNoDial` is expected to fail.

**A tester's attack, at e7fbcd98.** The tester killed an owner that had 2,000 refunds on which the provider hung up, and made 100 holds of 5 s at the new one. All were paid, and 2 at 50b9371e, in one run each. The three earlier cases of hang-ups held, once each. The changed test kept its old assertion and gained one, so it was judged stricter.

**Later.** `HangUps` is gone, and with it what remained of this bug: see [calls by the batch](../calls-by-the-batch.md).
