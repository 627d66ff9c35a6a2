# Approved holds expired behind refused refunds

**Ended by [the rule for calls in doubt](../calls-in-doubt.md).**

**How it showed.** Only one line of the report survives: approved holds expired behind refused refunds, in 10 of 13 kills of an owner, at a provider that limits connections. The script is lost. [A new one](../old-reports-staged-again.md) shows it at 2a26d29, and not now.

**The likely cause.** The new owner's repeats of the charges competed with the refunds for the provider's few connections. A repeat that failed or was late used up the timer's 800 ms.

**The fix.** An inherited charge stays in doubt until it is answered, whatever becomes of its repeats. Refunds also have an outbox and a back-off of their own.

**The tests.** `SlowTransportTest.refusedConnectionsDoNotEndAnInheritedCallsDoubt`, `FailingNeighboursTest` and `FailingKindTest`.
