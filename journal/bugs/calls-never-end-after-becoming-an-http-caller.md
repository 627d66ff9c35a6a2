# Open calls never ended once their kind became an `httpCaller`

**How it showed.** An independent test of the operator's tools turned `calls` with a `Void` answer into an `httpCaller` of the same name. The jar was admitted, and an open call was then sent for ever. No jar could finish the calls of both.

**Cause.** Both declare the same to the check at start, but each refused the other's calls.

**Fix.** An `httpCaller` finishes them: the request is its memo, and the answer a 200 with no headers, whichever 2xx the service gave. After a rollback, its own calls wait for it, as does all work that an earlier jar cannot handle.

We rejected a new kind of declaration. Nodes of 0.1.0 could not read the history, and every jar with an `httpCaller` would lose its fingerprint, and so its right to be rolled back to.

**The other changes are refused.** No jar can finish the work if an `httpCaller` becomes `calls`, if timers become sockets or the reverse, or if the new `httpCaller`'s destination takes other statuses than 2xx, since a plain answer's status is not kept.
The history now has a note of how each name is used (`Uses`). It is of a kind that 0.1.0 keeps and ignores, so no format changes. Two such jars have one fingerprint, so a further note says which of them has run, and may be rolled back to.

**Cost.** About 40 bytes of history for each jar, and a note for each name. Such a change needs a new name even if no work is left. A jar that has run only under 0.1.0 left no notes, so nothing is refused on its account.

**Tests.** `HttpCallerTest.anHttpCallerFinishesTheCallsThatAnEarlierJarMadeUnderItsName`. The one after it and `SchemaHistoryTest.timersMayNotBecomeSockets` showed those jars being admitted before. `anHttpCallerBecomesCallsOnlyByARollback` is new.
