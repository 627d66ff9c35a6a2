# Open calls never ended once their kind became an `httpCaller`

**How it showed.** An independent test of the operator's tools turned `calls` with a `Void` answer into an `httpCaller` of the same name. The jar was admitted, and an open call was then sent for ever. No jar could finish the calls of both.

**Cause.** Both declare the same to the check at start, but each refused the other's calls.

**Fix.** An `httpCaller` finishes them: the request is its memo, and the answer a 200 with no headers, whichever 2xx the service gave. After a rollback, its own calls wait for it, as does all work that an earlier jar cannot handle.

We rejected a new kind of declaration. Nodes of 0.1.0 could not read the history, and every jar with an `httpCaller` would lose its fingerprint, and so its right to be rolled back to.

**Still open.** If the destination takes other statuses than 2xx, the earlier calls still wait for their own jar, since such an answer's status is not kept. And the check cannot tell a rollback from a new jar that turns an `httpCaller` into `calls`, nor a family of timers from sockets of the same name. By reading, pending timers would then reach `onClose`.

**Test.** `HttpCallerTest.anHttpCallerFinishesTheCallsThatAnEarlierJarMadeUnderItsName`. The one after it and `SchemaHistoryTest.timersMayNotBecomeSockets` are expected to fail.
