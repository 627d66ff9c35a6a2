# Handlers that waited for sockets stalled the whole node

**Fixed.** A worker that is in native code and uses no core now counts as blocked, and is replaced at once.

**How it showed.** With 200 objects each in a lookup of 800 ms, a bystander got only 429 and 503.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The JVM calls a thread that waits for a socket `RUNNABLE`. `Watchdog` took that for computing, and for their first second computing threads are replaced only as far as the heap allows.

**The fix.** It also asks whether the thread is in native code, and whether its clock has moved. A busy read of the store is native too, and a wait for the collector is not, so neither is taken for a block.

**The tests.** `WorkersTest.tasksThatWaitForSocketsAreOutgrownLongBeforeTheyAreRunaways`. `slowTasksGetNoMoreThreadsThanTheHeapHasRoomFor` shows that computing turns are still held back.

**The cost.** Reads that wait for a slow disk now get more threads, as sleeping handlers do.

**Review.** Its test fails once `isComputing` ignores waits in the kernel: 2 of 20 tasks had begun.
