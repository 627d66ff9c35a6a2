# A browser kept an answer for ever

**Fixed.** Every answer of a node has `Cache-Control: no-store`.

**How it showed.** Chromium gave a handler's old 410 to a plain `fetch()`, after a confirmed write.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** No answer said anything about caching, so HTTP let any cache keep it.

**Test.** `GatewayTest.noCacheMayKeepAnAnswer`.

**Cost.** An answer has 25 more bytes. Assets may not be kept either, so an upgrade's page is seen at once.

**Review.** The outside script passes. By reading, both ports and a refused handshake encode their answers in the one place that adds the header.

A second review took the fix out, and saw its test fail. In Chromium, neither `force-cache` nor `only-if-cached` brought back an old answer.
