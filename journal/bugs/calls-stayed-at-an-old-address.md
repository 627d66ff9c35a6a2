# Calls stayed at a provider's old address

**Fixed.** Once attempts at an address have only failed for ten seconds, its connections are made anew, from a fresh look-up and at the name's next address.

**How it showed.** Found by a tester of the outside calls. The provider's name moved, and the front at the old address stayed up and answered 503. Three minutes later no call had reached the new one, so no hold was paid.

**Cause.** A name is looked up only to dial, and a connection was retired only when idle or silent. The retries kept it from being either. A name's second address was likewise tried only if a dial failed.

**Fix.** Each pool counts by address (`Outages`), so answers from the new address do not hide failures at the old. Any status that the destination does not count as an answer is a failure.
Calls under way finish on their connections. A greatest age for connections would have cost a healthy provider thousands of handshakes a minute.

**Test.** `HttpCallsTest.connectionsToAnAddressThatKeepsFailingAreLeftForTheNamesNextOne` and `OutagesTest`.

**Cost.** During an outage, connections are made anew every ten seconds. If the name's next address is dead, attempts fail there for up to one time-out before the one after it is tried.
The JDK remembers a name for 30 s, so following a move takes up to about 45 s.

**A tester's attack on the latest fix.** With one call that is always refused and little other traffic, a node now leaves a healthy address for a silent one, and holds expire unasked.

That is mended. A pool now makes one connection to the next address first, and keeps those that it has unless that succeeds. `HttpCallsTest.butNotIfThatOneCannotBeReached` fails without that, and both outside cases hold. While that trial hangs, a pool that needs more connections dials the silent address too.
