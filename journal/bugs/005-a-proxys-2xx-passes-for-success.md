# Both clients took a proxy's own 2xx for success

**Fixed.** Nodes mark every success with `Holdfast-Success: final`, and the clients try again after a 2xx without it.

**How it showed.** A firewall's empty 202, or a maintenance page's 200 of JSON, was reported as a success, with nothing saved.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Only refusals were marked as the object's own.

**Test.** `HoldfastTest.aProxysOwnPageIsNoSuccess`, `holdfast.test.js` and `GatewayTest.aSuccessIsMarkedAsTheClustersOwn`. The scripted nodes of both
clients' tests now mark their successes.

**Cost.** A success has 25 more bytes. These clients get no success from an older node, or through a proxy that strips the header: a change then ends
as `OutcomeUnknown`, whose cause names the header. So upgrade the nodes first.

**Review.** The outside script passes. Both clients were read for another way to a success (a redirect, a body that is not JSON, a proxy's page in place of the map), and none was found.

A second review took the fix out of the node and of each client, and saw each test fail.
