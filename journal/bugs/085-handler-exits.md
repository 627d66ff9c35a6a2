# A handler that exited the JVM killed every owner

**Fixed.** `System.exit`, `Runtime.exit` and `Runtime.halt` throw in an application's classes and its libraries', so the turn fails like any other that throws.

**How it showed.** A handler called `System.exit`. Its event ran again on each new owner, and killed that one too.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes. [The work on batches](../the-work-on-batches.md) had met it too.

**The cause.** Such a death looks like a kill from outside, which quarantine rightly never counts.

**The fix.** `Rewriter` replaces those calls as it adds its [checkpoints](091-greedy-fold.md). Refusing the jar instead would also refuse libraries that never reach such a call.
This contains a mistake, and is no sandbox: native code gets past it, as do a class that the application loads for itself and a call that is put together on purpose to hide.

**The tests.** `ApplicationLoaderTest.theProcessCannotBeEnded` and `CheckpointsIT.aHandlerCannotHaltTheProcess`. The cost is that of the checkpoints.

**Review.** The outside script passes. The replacements were read for what they change in a correct application: only `readAllBytes` [did](checkpoints-harmed-correct-code.md).

A second review ended the tests' own JVM with the cases that the fix had left out. Now a method reference such as `System::exit` is pointed at the replacement, `Method.invoke` is checked
before it runs, and a method handle is exchanged as it is looked up. `theProcessCannotBeEnded` has each of them. The cost is two comparisons for each reflective call.

**What is left.** `aClassThatTheApplicationLoadsItselfCannotEndTheProcess` is expected to fail. Only an agent could rewrite what another loader defines. Native code can end a process whatever its JVM does, so only a process for each application would contain that. `nativeCodeCannotEndTheProcess` calls `_exit` through `java.lang.foreign`, and is expected to fail. Barring that one name would leave `abort`, `kill` and any wild pointer.

**An attempt with an agent, which we did not keep.** In a small program, an agent made `System.exit`, `Runtime.exit` and `Runtime.halt` themselves refuse any caller that neither the JDK nor the main jar had loaded.
That did contain a class from a loader of the application's own. But it puts a walk of the stack before the node's own halt, which is what keeps a node with a broken invariant from answering.
On a nearly full stack, `halt` then overflowed at 200 or more depths before it worked, against 39 without the agent, and in one run the JVM's support for agents printed failed assertions.
It would also attach an agent to every correct application's node, and leave native code as it is. So this half can be fixed, but we judged the risk to the halt greater than the gain. We did not try it on a node.

**The loader's half is now fixed,** for handlers, feeds and the authenticator. A node has an agent anyway, for [the JDK's arrays](091-greedy-fold.md#checkpoints-inside-the-jdk). `Runtime.exit` and `Runtime.halt` throw on the threads that run the application, unless `Halt` has begun.
That takes no walk of the stack. `aClassThatTheApplicationLoadsItselfCannotEndTheProcess` now runs a JVM of its own, in which the node's halt must still work. Such a class on a thread of the application's own still gets past it.

**A crash in native code** now counts like a full heap: `-XX:OnError` leaves the same note (`OutOfMemoryNoteTest`). On three real nodes, a timer wrote through a wild pointer.
Without the flag it killed 19 nodes in 55 s, and its neighbour got no answer. With it there were two deaths, and then the object got 503 and its neighbour was served.
The cost is that a crash of the node's own can count against an innocent slow turn. A call of `_exit` leaves no note, and stays open.
