# The Java client choked on its own handshakes

**Fixed.** The client has at most 16 TLS handshakes under way with each node.

**How it showed.** Found by a tester of the clients. One client sent 1,500 holds a second over TLS, and the owner was paused for 15 s. A minute later the client still completed
no call, burned three cores and ran out of descriptors, while others were answered at once. [The TypeScript client](typescript-client-chokes-on-handshakes.md) had had the same bug.

**Cause.** An attempt that times out loses its connection, and every waiting call made a new one. With thousands at once, no handshake ended within the 1.5 s that it has, so each was thrown away and begun again.

**Fix.** Over `https` an attempt first waits for one of its node's 16 turns (`Handshakes`). The turn ends when the request begins to leave, which on a spare connection is at once, so
calls to a stuck shard hold up no others. The wait counts against the call's patience, and not against the attempt's time-out. After two seconds without a turn the call chooses its node again.

**Test.** `HoldfastTest.aCallMakesNoConnectionWhileTooManyHandshakesAreUnderWay`.

**Cost.** A client opens at most 16 connections to a node in the time of one handshake, so over a long distance a sudden crowd of calls starts more slowly.
Watches have [turns of their own](java-watches-choke-on-handshakes.md).

**A tester's attack on the latest fix.** We ran the first case with all nodes paused for 6 s. The client caught up within ten seconds, and no call failed.
