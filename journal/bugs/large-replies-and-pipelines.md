# A reply of 5 MB gets 500, and pipelined requests run side by side

**Neither breaks a promise, we thought, and at first changed no code.** Both were missing from the guide, and are now there.

**The reply.** A reply is kept under its key in the same entry of the log as its turn's writes, and an entry may have 4 MiB. A larger one fails the turn.
Nothing is written, and a repeat gets the same 500, also after a takeover (`RequestKeysTest.aChangeWhoseReplyIsTooLargeToKeepFailsAndChangesNothing`). So the answer is true.
Saving the change without its reply would leave a repeat with no answer to give.

**The pipeline.** A client's order is promised only after an answer has been released. A pipelined request is sent before that, so either order is allowed, and a read may see a later write of its connection.
HTTP asks for more: RFC 9112, section 9.3.2, allows a server to run a pipeline in parallel only if all its methods are safe. We depart from that [on purpose](../http-and-admin.md). Browsers and our clients do not pipeline.
Running changes one at a time would not order them either, since one that got 503 may still take effect after the next.

**The pipeline was mended later.** The contract says HTTP/1.1, so `Line` now serves a change alone. That orders all changes that get a definite answer. A connection then carries one change for each round of replication. Our clients and the benchmark do not pipeline, so we measured nothing. `HttpServerTest.aPipelinedChangeRunsAfterWhatCameBeforeItAndBeforeWhatFollows` shows it.
