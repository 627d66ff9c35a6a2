# A sale in an outage put the whole backlog in doubt

**Fixed.** It was caused by [the fix for pending charges](pending-charges-doubled-the-wait.md), and no release had it.

**How it showed.** Found by a tester of that fix. The provider was out, a sync took 3 ms, and 20,000 holds were made in 20 s. The next owner then repeated over 16,000 charges that had never been sent, and the show was shut until 17 s after a hold's time.

**Cause.** [An exception was spent in each round trip of the log](no-charge-went-ahead-during-a-sale.md), so the 1,024 were gone in seconds, and the mark passed everything.

**Fix and test.** They are those of that bug. We also wrote a unit test of the takeover, but it passed without the fix, so we did not keep it. Only the tester's case on real processes shows this symptom.

**Cost.** None that we know of.
