# A compressed request's JSON got 400

**Fixed.** `Request.body` decompresses `gzip` and `deflate`, as a call's answer already was.

**Found by** an earlier review, and on record in the known issues since. A sender that compresses its webhooks could not be served.

**The cause.** Nothing decoded a request's `Content-Encoding`.

**The fix.** `CompressedJson` knows both by their first two bytes, with which no JSON begins. It runs in the turn, on the owner. So `bytes()` still gives what was sent, for a signature, and no header has to travel between nodes.
The limit of 1 MiB holds for what a body expands to.

**The test.** `HttpTest.compressedJsonIsReadWithinTheLimitOfAnyBody`.

**The cost.** A request of 1 kB can now cost its turn as much as one of 1 MiB. Forms, and other codings such as `br`, still get 400.
