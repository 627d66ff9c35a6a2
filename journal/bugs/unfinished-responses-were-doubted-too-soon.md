# An unfinished response was doubted too soon

**Fixed, but for a response that outlasts its own timer by 800 ms.**

**How it showed.** A call came into doubt if its response was unfinished 100 ms after *any* timer of its object was due. So did every call of an HTTP/2 connection that took as long to drain after its thread had stalled.
If the call then proved to be refused or silent, its hold stayed `held` with none of the contract's causes. Overloaded sales had [such holds](../one-thread-that-stalls.md), which were never matched to a cause.

**Found by** an independent review of the rules against the contract.

**Cause.** The calls' thread decided, and it does not know which timer guards which call.

**Fix.** It only reports which responses are unfinished. A timer that guards one looks again until it is 800 ms late, and for 100 ms at least. Only then is that call doubted (`UnfinishedAnswers`).

**What is left.** Such a hold stays `held` until its response ends. To expire it would pass a 200 that began in time.
We could cut the response off, so that one of the contract's causes applies. That was not built: the hold would be just as late, and a good answer would be thrown away.

**Cost.** Later timers wait behind such a timer, and are under 950 ms late.

**Tests.** In `CallsInDoubtTest`, `anUnfinishedResponseIsNotDoubtedForATimerThatDoesNotGuardIt` and `aConnectionThatDrainsWithinTheSecondCausesNoDoubt` fail without the fix.
`everyTimeOutOfASilentCallIsUnderASecondLateAmongUnfinishedResponses` bounds the cost, and `timersWaitThroughAnOutageForACallInDoubt` pins what is left.
