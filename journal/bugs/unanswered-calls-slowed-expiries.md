# Other shows' unanswered charges made a sale expire 29 s late

**Mended.** Calls may now take only five eighths of a node's memory for windows, and messages only up to six eighths, so timers always have the rest.

**How it showed.** The provider refused everything, and other shows had 264,000 unanswered charges on nodes of 512 MB whose syncs took 60 ms. A show that sold 5,000 holds a second expired about 1,100, and refused its reads. No node failed.

**Found by** a tester of the core, on real processes at fd075b4.

**Cause.** Calls, messages and timers shared one bound. Once calls had filled it, every window shrank to a 96th, and a lane could have only 68 timers at the gate. That undid [an earlier fix](expiries-wait-for-each-sync.md).

**Fix.** `Window` stops the growth of calls' and messages' windows earlier than that of timers'.

**Test.** `ManyTimersTest.alsoWhileUnansweredCallsTakeAllTheMemoryThatTheyMay` failed without the fix, and the first case held once at d6ab838.

**Cost.** In an outage a node keeps three eighths fewer calls in memory, and reads the others from disk.
Adding to the whole instead would have broken the heap's budget. `CallsTest.onceANodesWindowsAreFull…` now sets a bound of which the calls' share is what the whole was, with the same assertions.

**A tester's attack, at d6ab838.** The tester read the change and saw no flaw, but both runs of its first case failed to stage (exit 2) at a load average of about 200, so the tester has not confirmed this fix on real processes.
