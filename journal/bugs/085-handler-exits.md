# A handler that exited the JVM killed every owner

**Fixed for direct calls.** `System.exit`, `Runtime.exit` and `Runtime.halt` throw in an application's classes and its libraries', so the turn fails like any other that throws.

**How it showed.** A handler called `System.exit`. Its event ran again on each new owner, and killed that one too.

**The cause.** Such a death looks like a kill from outside, which quarantine rightly never counts.

**The fix.** `Rewriter` replaces those calls as it adds its [checkpoints](091-greedy-fold.md). Refusing the jar instead would also refuse libraries that never reach such a call.
This contains a mistake, and is no sandbox: reflection, a method reference and native code get past it.

**The tests.** `ApplicationLoaderTest.theProcessCannotBeEnded` and `CheckpointsIT.aHandlerCannotHaltTheProcess`. The cost is that of the checkpoints.

**Review.** The outside script passes. The replacements were read for what they change in a correct application: only `readAllBytes` [did](checkpoints-harmed-correct-code.md).
