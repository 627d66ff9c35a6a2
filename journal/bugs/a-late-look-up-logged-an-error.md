# A look-up that outlasted its node logged an error

**Fixed. Found** in the logs of real nodes, and on record since with no cause. It harmed nothing.

**How it showed.** A node sometimes logged `rejectedExecution` while it rehearsed. Three nodes that rehearsed for 170 s logged it seven times, all with one stack.

**Cause.** A thread that had looked a service's name up completed its promise after that act's throw-away node had stopped, so Netty could not tell the listeners. We had guessed at connections that were moving between threads.

**Fix.** The answer is handed to the dialer's thread, and dropped if that has ended. It costs nothing. The same rehearsals, run once more, logged none.

**Test.** `DialerTest.aLookUpThatOutlastsItsNodeLogsNoError`, which failed without the fix.
