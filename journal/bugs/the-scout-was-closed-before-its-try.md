# The connection to a provider's new address was closed before its try

**Fixed.** The call whose failure begins a trial is the one that is tried at the other address.

**How it showed.** A provider's name moved while one call was waiting, and the new front closed connections that were idle for 2 s. After 110 s it had been dialled five times, and sent no request.

**Found by** a tester of [the fix that tries another address](calls-stayed-at-an-old-address.md), on real processes. It was a gap in that fix.

**Cause.** `Scout` dialled at one failure and waited for the next, which came 2 to 4 s later. By then its connection had been closed, every time.

**Fix.** The call that failed is held back until the connection comes. It is held for a tenth of its time-out at most, or a second if that is more. A slower connection is left for the next failure, as before.

**Tests.** `ScoutTest.theCallThatBeginsATrialIsTheOneThatIsTriedAgain` was seen to fail without the fix, and the test after it checks the bound.

**Cost.** That wait, for one call that has already failed twice, every ten seconds while the other address is silent.
