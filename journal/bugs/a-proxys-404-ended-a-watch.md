# A proxy's 404 ended a watch, and answered a read

**Fixed.** For a read or a watch, a 404 that is neither marked as final nor in a node's form is only an attempt that failed.

**How it showed.** Found by a tester of the clients. A load balancer had no backend for three seconds, and answered with its own 404. A Java watch ended for good, and a read of a hold that existed was `Refused`.

**Cause.** Both clients believed any 4xx from an address that they had been given.

**Fix.** They look for a node's `code` and `detail`, and otherwise try again. A proxy's other 4xx, such as its 401, are still believed: they are about the caller, and trying again would hide them.

**Tests.** `HoldfastTest.aProxysOwn404EndsNeitherAReadNorAWatchButANodesDoes`, and its twin in `holdfast.test.js`. The test there of leftover timers now marks its 404 as final.

**Cost.** A read from a wrong address, which always says 404, uses up its patience before it fails, and a watch there keeps trying.

**A tester's attack on the latest fix.** We read the fix and reran the first case, which held. The changed TypeScript test still fails when a timer or listener is left behind.

**Without the fix.** With the condition taken out of the TypeScript client, its test failed on the proxy's 404.
