# "A repeat by a renamed caller runs again"

**Conclusion.** This was suspected, and is no bug. A repeat never runs twice, whatever its caller is called. What runs is another request, with another path or body, from another caller.

**Why that cannot be refused.** Ann sends a request under the key `k`, and then `user:ann` sends a different one under `k`. The nodes see exactly the same as if Bob had used `k` for an order of his own,
which [must run](../keys-across-callers.md). Refusing both would let any caller block another's numbered keys without knowing the request. Both clients send the same bytes at every attempt,
so they never make this history. A client that does has misused its key, and loses only the 422 that would have told it so.

**Test.** `CallersKeysTest.noRequestRunsTwiceWhateverItsCallerIsCalledAtEachAttempt` tries all 4,096 histories of four attempts at two requests under one key, by three callers or with no authenticator.
