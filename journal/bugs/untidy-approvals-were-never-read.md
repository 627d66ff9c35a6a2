# Untidy approvals were never read

**Found by** independent tests, one form at a time. We then sent 49 forms of one approval to curl 7.88 and to a node. Curl read 17 that the node refused on every attempt, which leaves a card charged and its hold in doubt for good.

**Cause.** Netty's decoder guards a proxy against smuggled requests. It refuses bare line feeds, padded chunk sizes and lengths, a length beside chunks, `chunked` twice or in HTTP/1.0, and odd bytes in any header.

**Fix.** `UntidyDecoder` has Netty read the head without those checks, and reads chunks itself, since Netty's rules for them have no switch. A connection that brought both a length and chunks is not used again.
A header that HTTP does not allow is left out of what a handler sees, and no longer fails the attempt.

**What is left.** Of the 49, curl reads one more: a head of over 32 KiB, which is our bound. Two lengths that differ, and chunks that do not fit their sizes, are still no answer.

**Cost.** About 150 lines.

**Tests.** `ResponseDecodingTest.anUntidyResponseWithOneMeaningIsWholeAtItsLastByte` and `chunksThatLeaveADoubtAreNoAnswer`.

**One more form,** which an independent test found by reading: a chunked answer whose connection closes after its last chunk's size, with no empty line. Only trailers can follow that, and nobody reads those, so it is now whole.
Two tests of `ResponseDecodingTest` had wanted such a cut to fail. They now want the answer from that byte on, and a failure at every byte before it.
