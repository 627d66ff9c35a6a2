# An authenticator that throws half way admits revoked tokens

**Open, after a fix that did more harm. Fixed for an overflow that a future swallows.**

**Found by** a reviewer who listed the known bugs from the documents.

**How it shows.** An authenticator notes that it has refreshed, empties its set of revoked tokens, and throws. Its next calls go by the empty set. On real nodes, a revoked token then got 200 16,116 times in 20 s.

**Cause.** Only a stop or an overflow spoils a load. Libraries throw for each malformed token, so a reload after every throw would be any stranger's to command.

**The attempt** (793d4b6b). A call that threw was made once more. If it then ended in another way, it had changed something, and the application was reloaded.
That admitted no revoked token in the same run, and 10,000 malformed ones brought no reload. But an independent tester broke two correct authenticators with it, on real nodes:

| the authenticator | what the attempt did |
|---|---|
| rereads its keys every five seconds, and keeps the old ones if that throws | While their file was away, each reload failed. All callers waited, and after a minute all three nodes halted |
| counts wrong passwords, and throws for each | A guess counted twice, and the reload forgot the count. The account never locked, and a used ticket was good again |

Our wrong guess was that a change before a throw is a half-made one. These change their state on purpose, and only their author knows that it is whole. Tracking writes would take them for harm too. So the attempt was taken out.

**The futures.** `FutureTask` and `CompletableFuture` now report an overflow that they keep, which spoils the load like any other (`JdkCheckpoints`). That costs a call for each task that fails.

**Tests.** `CheckpointsIT.norByWhatOneLeftThatTheJdkSwallowed`. `ReloaderTest.aRefillThatThrowsLeavesNothingHalfChanged` is expected to fail.
The tester's scripts of [the refresh](../../faults/outside/mended/a-failed-refresh-of-keys-stops-every-node.py) and [the lockout](../../faults/outside/mended/a-repeated-throw-undoes-a-lockout.py) pass again.
