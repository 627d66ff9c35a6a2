# The log had text from an answer's body

**Fixed.** The reason why an answer is unreadable has `*` for a map's key, and no message in a text log has a control character.

**Found by** an independent test of the guards, at 965d927b. A service answered with a map whose key was a buyer's address, a line feed and a terminal's escape. All three reached the log.

**Cause.** `Json` explained an answer as it does a client's own body, and the log's pattern escaped nothing.

**Fix.** Besides the above, Jackson's exception is no longer kept as the cause, since it quotes values, and a failed request to the admin port is logged without its query.

**Cost.** An operator sees which field is wrong, but not under which key. The stack trace of an application's own exception is still logged as it is.

**Tests.** `UnreadableAnswersTest`, and `LogsTest.aMessageCanNeitherForgeALineNorSteerATerminal`.
