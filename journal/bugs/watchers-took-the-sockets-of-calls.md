# Watchers took the sockets that calls needed

**Fixed.** A new watcher is refused unless it leaves room for the connections that calls are waiting for, and a margin.

**How it showed.** Watchers and calls draw on one budget of sockets, and whoever came first had it. After a takeover, a dead node's watchers arrive just as the new owner needs connections for its calls.
No call was lost, since each pool is assured 64 connections, but payments queued behind those. A watcher can go to another node, and an owner's calls cannot.

**Found by** [the work on batches](../the-work-on-batches.md).

**Cause.** Nothing told the budget that calls were waiting for sockets.

**Fix.** Each pool tells `SocketBudget` how many connections it lacks. Calls leave 1/64 of the budget for new clients, and watchers twice as much.

**Test.** `HttpCallsTest.watchersLeaveRoomForTheConnectionsThatCallsAreWaitingFor`, and `WatchersTest.aWatcherIsRefusedWhileCallsHaveNearlyAllSocketsButNotWhileIdleClientsHave`. We did not stage it with real processes.

**Cost.** Where the limit on open files is what binds, a node may take up to 1/32 fewer watchers. Those that it already has are not closed for the sake of calls.
