# Refunds that the provider reset made the node cut off its charges

**Mended.** A connection to a service no longer limits how many streams the service may reset.

**How it showed.** Over HTTP/2, a provider reset the stream of each refund, as a Go server does when a handler panics. 1,820 of 2,000 holds expired, although each had been approved over a second before its time. No node failed.

**Found by** a tester of the calls, on real processes at fd075b4.

**Cause.** Netty's builder took the connection for a server's, and turned on its defence against floods of resets. After 200 in 30 s it closed the connection, with every healthy call on it.

**Fix.** `Http2Streams` turns that off in both directions. The destination's limits already bound the streams.

**Test.** `HttpCallsTest.streamsThatTheServerResetsDoNotEndTheOthers` failed without the fix, and the tester's case now pays every hold.

**Cost.** None is known.

**A tester's attack, at 8d07ee8.** The tester had an h2c provider reset about 25,000 refund attempts with seven error codes, some in the middle of an answer and some twice. All 2,000 holds were paid and no connection was closed, so the fix held in that one run.
