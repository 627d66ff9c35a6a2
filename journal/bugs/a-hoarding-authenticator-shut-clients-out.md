# A stranger who made the authenticator hoard shut a node's clients out

**Fixed, but for new callers beside a stranger who has many addresses.**

**How it showed.** Four such tokens a second left 5 writes of about 1,600.

**Found by** [the measurements of reloading](../reloading-after-a-stop.md).

**Cause.** An HTTP thread waits for each call, and such a call takes it a second or two.

**Fix.** A node remembers a hash of the credentials that it has admitted (`Regulars`). For a minute after a call that held others up, all other requests go to one thread for which no HTTP thread waits (`SideDoor`).
That thread rests for a second after each such call, so the next reload is ready at once. Every request is still put to the authenticator.

A node with 256 MB, on busy cores, got four tokens a second for 12 s. Four known clients wrote through it, and one that had a new token for each write. These are their successful writes in one run:

| the stranger's token | known clients | new tokens |
|---|---|---|
| is harmless | 917 | 228 |
| hoards | 1,038 | 1 |
| doubles a buffer | 1,095 | 2 |
| overflows the stack | 1,404 | 5 |

**Cost.** Half a megabyte, and a hash for each request. While the side door is in use, a pipelined request can pass an earlier one.

**New callers.** An honest new token and a harmful one look alike until they have run. So the side door now has one queue for the node, and serves first the addresses that have sent the fewest harmful ones (`Suspects`).
A new caller then waits for at most one harmful call and its rest. We rejected refusing a suspect address, since one slow answer of a token service would shut out all behind a proxy.

**What is left.** A stranger with a fresh address for each token, or behind a proxy that does not name its clients, still shares the honest queue. `AuthenticationTest.andThatOfAStrangerWithAnAddressForEachToken` is expected to fail.
A call that sticks in the JDK still costs a thread, and 64 of them a restart, since Java cannot take a thread back. `ApplicationLoaderTest.callsThatStickInTheJdkCostNoRestart` is expected to fail.

**Tests.** `AuthenticationTest.aRegularIsServedWhileAStrangersCallHangsAgain` and `aNewCallerPassesTheQueueOfAnAddressWhoseCallHasHung`.
