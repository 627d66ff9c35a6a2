# No node started while the coordinator's first member had no address

**Fixed.** A node with no `--host` finds its own address on the way to the first member that has a name and a route.

**How it showed.** The first of three members was gone, and its name with it. The other two had a quorum, but every node that started exited.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Only the first member was tried.

**Test.** `CommandsTest.aNodeFindsItsOwnAddressThroughAnyMemberOfTheCoordinator`.

**Cost.** On a machine that reaches the members through different interfaces, the default address depends on which of them have names. Give such a node `--host`.
