# A handler whose stack overflowed left a lock of the node's held

An application's own class whose initializer overflowed is now mended by [reloading the application](../reloading-after-a-stop.md). One of the JDK's or of a library's is not.
The runtime's own are now initialized before any turn (`Initializers`). `StackOverflowTest` had broken one when it ran first in its JVM, after which every read of a stored cell failed.
A list of classes would go stale, so they are found by following constant pools from the handlers' `Context`.

**Fixed for the two locks that handlers often take:** that of the parsers' buffers, and that of the log's queue.

**How it showed.** `StackOverflowTest` hung, or failed with a `NoClassDefFoundError` for a class of the JDK's locks, in four runs of four. That had been taken for slowness, and its rounds had been cut from ten to four.
It has ten again, and passed fourteen runs of fourteen on a busy machine.

**Found by** a review of [the fix for half-made changes](half-made-changes.md).

**Cause.** All parsers shared a pool behind a `ReentrantLock`. When the stack overflows inside `lock()`, the JVM lets it take the lock and throws as it returns, which is before the caller's `try`.
So nobody unlocks it, and each other thread that makes a parser waits for ever. The log's queue has such a lock too, and the loops take it whenever they log.

**Fix.** The pool is now one that has no lock. The queue is logback's own, so `QueuedAppender` first descends a thousand frames, and a stack that is nearly full overflows there.

**Tests.** `StackOverflowTest.anOverflowWhileJsonIsReadLeavesOtherThreadsAbleToReadIt`, and `LogsTest.aThreadWhoseStackOverflowsAsItLogsHoldsUpNoOther`. Both fail without their fixes when they run alone.
The second passed once without its fix, after other tests had had the same code compiled.

**What is left,** by reading alone. The store's read lock can be left held, which delays its closing by ten seconds. Jackson takes a lock when it first meets a type.
And any class that is first initialized on a nearly full stack stays unusable until the node restarts, which no Java program can prevent.
`UncontainedTest.anOverflowWhileAClassIsInitializedFailsOnlyItsOwnTurn` shows the last with an imitated overflow, and is expected to fail. The other two have no test.

**Cost.** The pool keeps 16 sets of buffers where it kept 100, and each message that is logged makes a thousand more calls. We measured neither.

## Classes that no reload replaces

**Open.** On three real nodes, a handler recursed without end, and its `finally` first used a class of the JDK's. All twelve later requests of other objects on that route got 500.

**An attempt that failed.** A scratch build halted a node whose turn met such a class. With up to three deep requests a second, there were seven deaths in 41 s, and another route answered 57 of 183 requests, where it had answered all 297.

**A second attempt, which was undone (041db2fd).** The JVM asks the application's loader for each class that its code first names. The loader made a nearly full stack overflow there, and the twelve requests got 200.
But an independent test of that fix showed it overflowing inside the initializers of the application's own classes, in five of five. A `finally` then hid the overflow, so no reload came, and other objects still got 500 after 66 s. Such classes are the commoner ones.
