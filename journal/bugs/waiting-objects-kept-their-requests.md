# Objects that waited for a jar kept their requests for ever

**Fixed.**

**How it showed.** After a rollback, 300 objects had a due timer that only the newer jar knew. Their clients asked for a minute and left. The idle cluster then refused half of all requests to other objects.

**Found by** an independent test of the object engine, at 965d927b.

**Cause.** Requests wait for late timers (A3). Only those behind a stuck turn were refused at their deadline, and these objects ran no turn. Nor could an object with a request be evicted.

**Fix.** An object stays supervised while it has arrivals. Those that no worker attends to are refused at their deadline, or after a second if others need the room (`Activation.refuseHeldBack`).

**Not chosen.** Answering at once that the object needs another jar. A new owner with the right jar inherits the timer's rest, and its requests should wait that out.

**Cost.** Such an object is looked at in each tick while it has requests.

**Tests.** `RollbackTest.requestsBehindATimerThatWaitsLeaveAtTheirDeadlineAndSoDoesTheirObject` and `theyLeaveSoonerIfOthersNeedTheRoom`.
