# After one burst, a backlog of messages grew for good

**Found by** an independent test of the engine.

**How it showed.** A stream kept its receiver 65% busy. After one burst the receiver worked only 47% of the time, and the backlog grew for as long as the stream lasted.

**Cause.** The receiver took a flight of 256 for a standing queue, and admitted 50 ms of it. The sender backed off, tried one message, and sent 256 again. The receiver idled meanwhile, and each refusal kept it shedding.

**Fix.** A flight that is partly taken halves the next one (`FlightSizes`), and causes no back-off. A flight is topped up as its receipts come, so the receiver does not wait for a round trip either.

**A second cause.** With that alone, nine of twelve pairs still failed on real nodes with four cores. Five receivers were each 38% busy and four were 49%, which adds up to each node's two workers.
Their handler sleeps for 3 ms, and the pool grew only for turns that block for 10. It now also gains a thread for each that it finds asleep (`Workers.inspect`). A brief wait for a socket still does not count, since the JVM calls that runnable.

**What failed.** To keep those threads within the number that the heap has room for changed nothing, since on a small heap that is two. Like stuck turns, they now count beside it.

**Option.** To count a flight as one arrival would put seconds of work ahead of the receiver's requests. It was not built.

**Cost.** A message whose handler throws, behind others that were accepted, gets its second attempt at once. Turns that sleep and then compute can together take more heap than before.

**Tests.** `SlowReceiverStoriesTest`, and `WorkersTest.tasksThatBlockTooBrieflyToBeStuckLeaveTheirCoresToOthers`.
