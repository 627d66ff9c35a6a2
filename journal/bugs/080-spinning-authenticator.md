# A stranger who made the authenticator spin shut all clients out, and the node stayed ready

**Fixed.** A loop in an authenticator or a feed now throws at a [checkpoint](091-greedy-fold.md) half a minute after it is given up, so its thread is not lost.
A node that has lost 64 helpers of one thread all the same stops, and its service manager starts it afresh.

**How it showed.** After 65 requests that made the authenticator spin, every client got 429 for good, and `/health/ready` said 200.
The same bound let 64 spinning feeds shut all the feeds of a thread.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** A thread cannot be killed, so `HelperThread` bounds how many it gives up. At the bound it refused all work, and only its log said so.

**The fix.** At the bound it halts. Reaching the bound takes two minutes, so the oldest of those calls is not about to end. Failing the probes alone would have left a node that only an operator could mend.

**The tests.** `ApplicationLoaderTest.codeThatNeverReturnsIsStoppedOnceItIsGivenUp`, and `HelperThreadTest.onlySoManyThreadsAreLostAndThenTheNodeStops`. `lateTasksThatHaveEndedDoNotCount` shows that slow calls alone stop nothing.

**The cost.** A stranger who can make the authenticator stick in the JDK's own code can make a node restart every two minutes, which loses no data and closes that node's watchers.

**Review.** Stopping a call after only two seconds [could leave shared state half changed](checkpoints-harmed-correct-code.md), so it now comes later, and never under a lock. The outside script passes with that change: 80 such requests stopped no node.
