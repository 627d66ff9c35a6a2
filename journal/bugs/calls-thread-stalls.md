# A timer can pass an answer that a stalled thread has not read

**Open, but not shown on a real node.** Timers wait for calls after a stall of the loop ([001](001-approved-hold-expires.md)). Nothing notices if only a thread for calls stands still.

**How it came up.** On a machine with a load above 200, twelve approved holds expired while their show answered all the time. Their approvals took 1.8 s to take effect.

**Those twelve were probably not the node's doing.** For 1.1 s of that time no call from any of the three nodes reached the provider, although each had a backlog and had just logged that the provider answered again.
All that the three shared, besides the machine, was the check's own HTTP/2 server before the provider. That server did not note its stalls in that run, so this is not proof.

**The test.** `SlowTransportTest.aTimerWaitsForAnAnswerThatAStalledTransportHasNotRead` is expected to fail. To the runtime, such a stall looks the same as a slow service.

**A fix that has not been tried.** The loop could post a probe to each thread that has calls under way, and put those calls in doubt while a probe is overdue. A thread can stall just before a deadline,
so the probe must be quick to count as overdue, and a busy thread would then delay expiries. That needs measuring under load. Once it exists, the test's transport must report the stall.
