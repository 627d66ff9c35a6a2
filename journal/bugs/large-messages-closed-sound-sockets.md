# Large messages at once closed sound sockets

**Found by** the first seeds of a hall on narrow links with small budgets: 7, 18, 25, 26 and 30 of 30.

**How it showed.** Sockets got 1013 within ten seconds, though no fault had lasted long enough to excuse a close. The guide says that a client which sends too fast is slowed.

**Cause.** Each socket had a window of its own, but nothing slowed them together. Once one object's unhandled messages held half of the node's room for them, the next sender was closed.
With a heap of 2 GB that takes some twenty messages of 900 kB.

**Fix.** A session that has no room holds all of its clients back (`SocketClient.setHeld`), and lets them go on once it has. Other objects' sockets are still read.

**Not chosen.** Charging a message to its socket's thread until it is handled. One slow object would then stop every socket of that thread.

**Cost.** Messages that were decoded before the hold, or whose clients have hung up, may take another 64th of the heap and 1 MiB. Beyond that a socket is still closed.
Each hold and release visits all of the session's sockets. That was not timed.

**Tests.** `SocketStormTest.soItDoesOnNarrowLinksWithSmallBudgetsAndEveryKindOfFault` failed without it. `SocketConnectionTest.aClientThatIsHeldBackIsNeitherDecodedNorDroppedUntilItIsLetGo` has the server's half.
