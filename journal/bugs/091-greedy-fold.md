# A fold that exhausted the heap killed every relay, again and again

**Fixed for the application's own loops and arrays, and for the JDK's arrays and collections.** A fold that is filling the heap is made to throw, its watchers are sent away, and the feed is barred on that node for half a minute.

**How it showed.** One object's fold allocated without end. Its watchers connected again, and killed each node each time it came back.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** A fold runs outside any log, so quarantine knew nothing of it, and Java cannot stop a thread.

**The fix.** `Rewriter` puts a call before each backward branch, each new array and each lambda's body, in the application's classes and its libraries'. It does nothing unless the thread is a helper.
There it throws if the task has been given up, asks for an array of over an eighth of the heap, or keeps doubling a buffer past a sixteenth. A task that has allocated much while the heap is nearly full
waits for a full collection, and throws if 22/32 of the heap survives that and the heap has grown meanwhile. Regular expressions and `readAllBytes` are wrapped, as the JDK's loops that a token most plausibly reaches.

The JDK's calls that take a size meet the same checkpoint as an array: `ByteBuffer.allocate`, `CharBuffer.allocate`, `Arrays.copyOf`, `String.repeat`, and the constructors of `ArrayList`, `ArrayDeque`,
`StringBuilder`, `StringBuffer` and `ByteArrayOutputStream` (`ApplicationLoaderTest.anArrayThatTheJdkIsAskedToMakeMeetsTheSameCheckpoint`).

**What is left.** No such list is complete, and a method reference to one of those calls is not checked either. The only general cure is to go on after an `OutOfMemoryError`. We rejected that, because any thread may be the one that gets it,
and one that swallows it may leave the log or the store half changed. So one `Collections.nCopies(n, x).toArray()` could still end the node, each time. So could code [that is spared](stopped-half-way.md), as under a lock (though [no longer under a mere `finally`](a-catch-shielded-a-greedy-authenticator.md)), and a copy that keeps a little more in each of many calls and never shows it.
Noting the running feed in a file and barring it after a restart would cover those, but would also bar whichever innocent feed was waiting for memory at that moment. We did not build that.

**The tests.** `CheckpointsIT.aFeedThatWouldFillTheHeapLosesItsWatchersAndIsNamed`. `oneThatOnlyMakesMoreGarbageThanTheHeapHoldsIsLeftAlone` shows that garbage alone is not punished,
and `ApplicationLoaderTest` that every class of a large library still passes the verifier.

**The cost,** which we did not measure. Classes load more slowly, and each turn of a loop has one more comparison.

**Review.** The outside script passes. The checkpoints [could harm a correct application](checkpoints-harmed-correct-code.md), and missed arrays of arrays. After that fix, 78,648 classes of 329 libraries were loaded with and without rewriting, with no difference in whether they link, or in their version, location or signers.

## Checkpoints inside the JDK

The list of calls could never be complete, but every such call ends in one of some sixty classes that allocate. A node now rewrites those as it starts, through the agent that its own jar names (`JdkCheckpoints`).
An array of over a 1,024th of the heap meets the same checkpoint, if the nearest caller outside the JDK is the application. So a method reference, a format's width and a `BigInteger` are covered too.

- **Test.** `CheckpointsIT.soDoesOneThatHasTheJdkFillIt`. Each of its five cases ended a node before.
- **Cost.** A comparison before each array in those classes, and their rewriting at each start, which took it from 6.5 to 9.9 s of CPU in one measurement. `holdfast dev` does without.
- **Not built.** Going on after an `OutOfMemoryError` on a helper's thread: an array that just fits would still have another thread get the error.

That left a loop of the JDK's that keeps small objects, such as a stream that is collected into a `LinkedList`. Now those classes count every array, and the linked collections every node, and a checkpoint comes whenever a thread's sum reaches a 1,024th of the heap.
A turn that does this is therefore found greedy too, and quarantined after two deaths, not four.

- **Test.** `ApplicationLoaderTest.smallObjectsThatTheJdkPilesUpMeetCheckpointsToo`.
- **Cost.** A call and a test of the thread's class before each such array, on every thread, which we did not time.
