# A node ran requests that a proxy could not see

**Fixed.** An obsolete handshake gets 400, and nothing that follows a WebSocket's handshake is read as HTTP.

**How it showed.** A GET with `Sec-WebSocket-Key1` and `Key2` swallowed 8 bytes of the next request, whose rest ran as a POST. So did bytes behind a
handshake. No real proxy was tried.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Netty gives that draft's handshake a body, and the reader went on until the connection was handed over.

**Fix.** The reader stops at a handshake. If the answer is not an upgrade, the connection closes after it. An offer of `h2c`, which the JDK's client
makes by default, changes nothing.

**Test.** `HttpServerTest.soDoesAnObsoleteHandshakeThatWouldSwallowTheStartOfTheNextRequest`, and the three tests after it.

**Cost.** A refused handshake loses its connection.

**Review.** The outside script passes. Fifteen more ways to hide a request behind another were sent to a real node, such as chunks in HTTP/1.0, bare line feeds, folded headers and chunk sizes that wrap. Only a refused `CONNECT` was followed by a request that ran, and a proxy opens no tunnel after a refusal.
