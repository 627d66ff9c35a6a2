# The engine's failures passed for the author's

**Fixed for reads of state.** No known input makes them fail, so the test injects the failure.

**How it showed.** An exception within an object's tables gave its client a 500, which was kept under its key, and the tables went on serving.
A handler that caught everything answered without the value instead, also when the store could not be read.

**Found by** a review of the object engine, at 965d927b.

**Cause.** `Guard` took whatever came out of a handler for the handler's, and nothing remembered what did not come out.

**Fix.** `ObjectState` notes such a failure, and the turn cannot commit. The object is suspended for ten seconds, its activation is discarded, and it starts again from the store. An unreadable store stops the node, caught or not.

**Not chosen.** Stopping the node for the tables too: if stored rows are the cause, each next owner would stop.

**Cost.** The object answers 503 for those seconds.

**What is left,** by reading. An exception in the code of timers, calls and messages, outside a read, still fails its turn as a handler's would.
Those calls also throw for an author's bad arguments, which must not suspend an object, and nothing tells the two apart yet.

**Test.** `EngineFailuresTest`.
