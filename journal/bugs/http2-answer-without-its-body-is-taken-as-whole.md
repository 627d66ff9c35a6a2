# An HTTP/2 answer without its body was taken as whole

**How it showed.** In an independent test of what the code assumes of its libraries, a service announced 25 bytes and ended the stream before the first. The handler got a 200 with an empty body.

**Cause.** The length was left to Netty, which excuses an empty body because the request might have been a `HEAD`.

**Fix.** `Call` counts the bytes itself, and excuses only `HEAD`, 204 and 304. It costs nothing.

**Test.** `ResponseDecodingTest.aStreamThatEndsWithoutAStatusOrShortOfItsLengthFails`.
