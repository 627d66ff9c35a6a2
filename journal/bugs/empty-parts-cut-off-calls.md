# Empty parts of one answer made the node cut off all the calls on its connection

**Mended.** A connection to a service no longer limits how many empty DATA frames the service may send.

**How it showed.** In a test over HTTP/2, a service began an answer's body with empty frames, as the protocol allows. The node closed the connection, and so failed every call on it.
A service that always did so would have had its approvals thrown away, as in [the bug of reset streams](reset-streams-cut-off-approvals.md). We did not stage that with holds.

**Found by** a review, as a lead, which a developer of the clients confirmed.

**Cause.** Netty by default takes the third empty frame in a row, on whichever streams, for an attack on a server.

**Fix.** `Http2Streams` turns that off. An empty frame takes no memory, and the call's time-out still ends an answer that never comes.

**Test.** `HttpCallsTest.norDoEmptyPartsOfAnAnswer` failed without the fix. Its first form passed, because Netty's own server leaves empty frames out, so it now writes them past the codec.

**Cost.** A service can keep a thread for calls busy with empty frames, as it already could with pings.

**A tester's attack, at e7fbcd98.** The tester made 2,000 holds against an h2c provider that put 16 empty frames in each answer. All were paid over one connection, and all expired at 50b9371e, in one run each.
