# An authenticator that exhausted the heap killed each node

**Fixed for the application's own loops and arrays, and for the JDK's arrays. It is open for a loop of the JDK's that makes only small objects.** Such a request now gets 500.

**How it showed.** An authenticator allocated an array of the length that a token named. One request stopped each node.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** A node exits at any `OutOfMemoryError`, because any thread may be the one that gets it.

**The fix.** The [checkpoints](091-greedy-fold.md) stop the authenticator before the heap runs out, so the node keeps that rule. An allocation inside the JDK meets one only if the call is on a list, as `ByteBuffer.allocate` is.

**The test.** `CheckpointsIT.anAuthenticatorThatWouldFillTheHeapFailsItsRequest`, for a hoard, one huge array, one huge buffer and a builder that doubles. The cost is that of the checkpoints.

**Review.** The outside script passes. What [091](091-greedy-fold.md) says holds here too.

**What is left.** Small objects [are covered since](091-greedy-fold.md#checkpoints-inside-the-jdk). But a class of the JDK's that is on no list can still make an array that ends the node, as PBKDF2 does for a key of the length that a token names.
`ApplicationLoaderTest.soDoesAnArrayThatAnyOtherClassOfTheJdksMakes` is expected to fail.
