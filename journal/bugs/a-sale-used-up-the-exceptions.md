# A sale in an outage put the whole backlog in doubt

**Ended by [one rule for calls in doubt](../calls-in-doubt.md),** under which a doubt shuts no show. The rest of this entry describes the mechanism and the tests that it replaced.

**Narrowed to outages of over four minutes.** It was caused by [the fix for pending charges](pending-charges-doubled-the-wait.md). Nothing is lost.

**How it showed.** Found by a tester of that fix. The provider was out, a sync took 3 ms, and 20,000 holds were made in 20 s. The next owner then repeated over 16,000 charges that had never been sent, and the show was shut until 17 s after a hold's time.

**Cause.** [An exception was spent in each round trip of the log](no-charge-went-ahead-during-a-sale.md), so the 1,024 were gone in seconds, and the mark passed everything.

**Fix and test.** They are those of that bug. We also wrote a unit test of the takeover, but it passed without the fix, so we did not keep it. Only the tester's case on real processes shows this symptom.

**What is open.** A second tester made holds through an outage of five minutes, which uses the exceptions up at their intended pace. The owner was then killed while the provider hung, and the show was shut until 32 s after a hold's time. 50b9371 expired it on time.
We kept the fix that causes this, since the old bug was worse. There, sound charges were not sent and their holds expired, with no fault of a node.
`MarksTest.aBacklogStaysUntriedHoweverManyCallsGoAheadOfIt` is expected to fail.

**A tester's attack, at aca0e3f2.** The first case passed. With the same 20,000 holds spread over 286 s of outage, the exceptions ran out, and the next owner kept the show shut until 32 s after a hold's time, in one run; 50b9371 was on time.
