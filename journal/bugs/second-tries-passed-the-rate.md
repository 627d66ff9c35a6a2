# A second try at another address did not count against the rate

`Scout` and its test [have since been replaced](../calls-by-the-batch.md). The rest of this entry describes them.

**Mended, but the try is paid for after it has been made.** Each second try now delays the destination's next attempts by one permit.

**How it showed.** Found by a tester of the calls, by reading. It was caused by [the fix for an old address](calls-stayed-at-an-old-address.md).
During an outage each of a node's pools, of which there are up to four, sent one request in ten seconds that the dispatcher knew nothing of. At a rate of one a second, that is a tenth too many for each pool.

**Fix.** The transport counts its second tries, and `Dispatcher` takes a permit for each before it starts another attempt.

**Tests.** `CallsTest.aSecondTryAtAnotherAddressCountsAgainstTheRate` and `ScoutTest.theCallThatBeginsATrialIsTheOneThatIsTriedAgain` were each seen to fail without their half.

**Still open.** The try itself does not wait for its permit, so a single second can still have one request more for each pool, at the other address, and a later second has one less.
We tried no fix. To wait would hold back the call's outcome for longer, and with it the repeat that a timer may need, so an approved hold could expire. To try only with a spare permit would never find the new address while failing calls use up the rate.
`ScoutTest.onePermitOfTheRateSendsOneRequest` is expected to fail.

**A tester's attack, at e7fbcd98.** The tester read the change and found no fault. The rate was not measured on real processes.

**Later.** There are no second tries any more, so the rate holds exactly: see [calls by the batch](../calls-by-the-batch.md).
