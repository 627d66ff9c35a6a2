# A catch-up dropped sound readers

**Fixed.** A socket may hold more than 8 MiB while it gains ground and its thread has room.

**How it showed.** In an independent test of sockets under faults, clients that kept reading lost their connections, with no close code, just after a link between nodes had healed.

**Cause.** Seconds of messages then come at once, and a socket was dropped in the instant that it had 8 MiB unwritten.

**Fix.** Beyond that limit a socket is dropped once its backlog has failed to shrink in six of its seconds. When the thread's memory is full, such sockets go at once, and before any other.

**Cost.** A client that does not read stays some seconds longer. A burst beyond the thread's share of the heap still drops sockets.

**Tests.** `SocketConnectionTest.aClientThatReadsOutlivesABurstBeyondItsLimitAndOneThatDoesNotIsDropped` and `thoseBeyondTheirLimitGoFirstWhenTheThreadIsFull`.
