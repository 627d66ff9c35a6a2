# An authenticator that threw half way admitted revoked tokens

**Fixed, unless the same request makes it throw again in the same place.**

**Found by** a reviewer who listed the known bugs from the documents. The fault model had it as a limit.

**How it showed.** An authenticator noted that it had refreshed, emptied its set of revoked tokens, and threw. Its next calls went by the empty set. The same followed an overflow that a future swallowed.

**Cause.** Only a stop, or an overflow that reached the application's code, spoiled a load.

**Fix.** A call that throws is made once more, while its neighbours' answers wait. If it then ends in any other way, the first attempt has changed something, and the load is spoiled as by an overflow (`SoundAuthenticator`).
`FutureTask` and `CompletableFuture` now report an overflow that they keep (`JdkCheckpoints`).

| option | result |
|---|---|
| reload after every throw | Not built. Libraries throw for each malformed or expired token, so any stranger would have the application reloaded every second |
| have a neighbour spoil the load whenever a slow call has thrown | Written, and changed before it ran. A load's first throw is slow, since it loads classes, so each reload would have brought the next. Neighbours now wait anew for the second attempt |
| track what a call writes | Not built. Most writes are inside the JDK's collections, which are not rewritten |

On real nodes, one run of 20 s each:

| | before | after |
|---|---|---|
| requests with a revoked token that got 200, beside a refresh that throws once in each load | 16,116 | 0, with 20 reloads |
| reloads for over 10,000 malformed tokens that throw | 0 | 0 |

**Cost.** A token that throws costs two calls. A throw that does not repeat costs a reload, and so may one that takes over two seconds, or over half a second to repeat beside other calls.

**What is left.** A call that empties the set and throws each time that it is made looks from outside just like one that rejects a malformed token. `ReloaderTest.aRefillThatThrowsAgainForTheSameRequestLeavesNothingHalfChanged` is expected to fail.
Code that catches its own exception is not seen either. A throw also releases its locks before it is noted. A neighbour of a slow call could pass in that moment, if the thrower loses its core for over a millisecond.

**Tests.** `CheckpointsIT.norByWhatAThrowLeftOrAnOverflowThatTheJdkSwallowed` on real nodes, and in `ReloaderTest`, `aRefillThatThrowsLeavesNothingHalfChanged`, `nobodyIsJudgedByWhatASlowCallLeavesWhileItIsMadeAgain` and `aThrowForAMalformedTokenCostsNoReload`.
