# Idle connections shut out newcomers

**Found by** an independent test of the code's assumptions. A node that was full of idle connections gave every newcomer 429.

**Cause.** Reused connections move to the node's loop, which was never asked to make room.

**Fix.** `HttpServer.findRoom` asks every thread. A search also gave up after 64 busy connections, so each tick now allows one through all of them; that part has no test of its own.

**Cost.** On a full node, a newcomer may wait for the loop.

**Test.** `SharedLoopTest#aConnectionThatIdlesOnTheSharedLoopMakesWayForANewcomer`.
