# A handler whose stack overflowed left a lock of the node's held

**Fixed for JSON.** Parsers now take their buffers from a pool that has no lock.

**How it showed.** `StackOverflowTest` hung, or failed with a `NoClassDefFoundError` for a class of the JDK's locks, in four runs of four. That had been taken for slowness, and its rounds had been cut from ten to four. It has ten again.

**Cause.** All parsers shared a pool behind a `ReentrantLock`. When the stack overflows inside `lock()`, the JVM lets it take the lock and throws as it returns, which is before the caller's `try`.
So nobody unlocks it, and each other thread that makes a parser waits for ever. The handler need not catch the overflow: any runaway recursion that reads or writes a value at each level can do this.

**Test.** `StackOverflowTest.anOverflowWhileJsonIsReadLeavesOtherThreadsAbleToReadIt` fails without the fix.

**Cost.** The pool keeps 16 sets of buffers where it kept 100. We did not measure that.
