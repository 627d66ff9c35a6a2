# An unfinished response was doubted too soon

**Fixed.**

**How it showed.** A call came into doubt if its response was unfinished 100 ms after *any* timer of its object was due. So did every call of an HTTP/2 connection that took as long to drain after its thread had stalled.
If the call then proved to be refused or silent, its hold stayed `held` with none of the contract's causes. Overloaded sales had [such holds](../one-thread-that-stalls.md), which were never matched to a cause.

**Found by** an independent review of the rules against the contract.

**Cause.** The calls' thread decided, and it does not know which timer guards which call.

**Fix.** It only reports which responses are unfinished. A timer that guards one looks again until it is 800 ms late, and for 100 ms at least. Only then is that call doubted (`UnfinishedAnswers`).

**The attempt is then cut off.** At first it went on, so its hold stayed `held` though nothing had broken. To expire the hold would pass a 200 that began in time.
Now its stream is reset, or its connection closed, which is one of the contract's causes and one that the service can see. That makes the hold no less late: it waits for the repeat, which has its whole time-out.

**Cost.** Later timers wait behind such a timer, and are under 950 ms late. A slow answer that is cut off is asked for again.

**Tests.** In `CallsInDoubtTest`, `anUnfinishedResponseIsNotDoubtedForATimerThatDoesNotGuardIt` and `aConnectionThatDrainsWithinTheSecondCausesNoDoubt` fail without the fix.
`everyTimeOutOfASilentCallIsUnderASecondLateAmongUnfinishedResponses` bounds the cost. `anUnfinishedResponseIsCutOffOnlyOnceAndAsItsTimerBeginsToWait` fails without the cut.
Three outside records in which one first 200 in a hundred took two seconds to end, two over HTTP/2 and one over HTTP/1.1, had no hold that was late without a cause, and none that expired after its approval.
