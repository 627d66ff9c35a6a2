# An answer that was cut off was taken for the service's word

**Fixed,** first over TLS and later over plain HTTP.

**How it showed.** Found by a tester of the clients and calls. An HTTPS service whose answers had neither a length nor chunks closed its socket in the middle of one.
Its `12500` was saved as 125, its `"r-77"` as the empty string, and neither call was sent again. Larkfield's answers were not affected.

**The cause.** Such a body ends with its connection, and `Http1Connection` took any close for that end. Over TLS only `close_notify` shows that the service meant it.

**The fix.** Without `close_notify`, a body is passed on only if its last byte can end a JSON object, array, string or literal. The JSON reader refuses any of those that is not whole.
Any other body is replaced by one that is not JSON, so the answer cannot be read, and the call is sent again. A handler of `Void` still gets its answer, since it needs only the status.
We did not demand `close_notify` of every answer, because many servers never send it, and their calls would never end.

**The test.** `CutAnswersTest`, over real sockets. Its four cases of a body that may be only a beginning failed without the fix.

**The cost.** If a service gives no length, never sends `close_notify`, and answers with nothing or a bare number, its calls are repeated for ever, unless their answer's type is `Void`.

**Plain HTTP.** There a whole `125` and a cut `12500` are the same bytes with the same close. We first took both, since the protocol says that the first is an answer.
That chose a wrong value over a call that visibly waits. Now every close without `close_notify` is treated alike, so a plain service has the cost above too.
`CutAnswersTest.aBodyThatMayHaveBeenCutWithoutTlsCannotBeReadEither` failed without that.

**A sibling.** The tester's case then got no answer at all. Its service sends `close_notify` and waits for the node's before it closes its socket, while the node waited for that socket to close. Now `close_notify` closes the connection.
`CutAnswersTest.itIsWholeIfTheServiceSaysSo` failed without that, and the tester's case passes on real processes, with two attempts at each call.

**A tester's attack, at aca0e3f2.** 263 answers over TLS, with a length, chunks or neither, were cut at many places and ended by FIN, reset or close_notify, and none was misread. Whole answers of Python's stock HTTPS server, an empty one and a number with a newline, were never taken, where 50b9371 took them at once.
