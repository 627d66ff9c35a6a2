# Idle senders exhausted the heap

**Conclusion.** An object's weight includes the log entries that it still holds, so idle objects that hold large ones are evicted.

**How it showed.** 335 requests, each of which had another object pass on 600 kB in a message, killed a node with a heap of 256 MB.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** An object keeps its entries until its next turn finds them folded. A message's row is in no table of the object's, so nothing counted it.

**Fix.** `Overlay` adds up those entries.

**Test.** `TurnTest.idleObjectsAreChargedForTheMessagesThatTheyLastSent`.

**Cost.** Objects weigh a little more, so a full node evicts a little sooner.

**Review.** The case holds on real processes, and the test fails without the fix.

**A second review** found that idle objects are also charged for the large calls that they last made.
