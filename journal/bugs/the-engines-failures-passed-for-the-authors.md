# The engine's failures passed for the author's

**Fixed.** No known input makes them fail, so the test injects the failure.

**How it showed.** An exception within an object's tables gave its client a 500, which was kept under its key, and the tables went on serving.
A handler that caught everything answered without the value instead, also when the store could not be read.

**Found by** a review of the object engine, at 965d927b.

**Cause.** `Guard` took whatever came out of a handler for the handler's, and nothing remembered what did not come out.

**Fix.** `ObjectState` notes such a failure, and the turn cannot commit. The object is suspended for ten seconds, its activation is discarded, and it starts again from the store. An unreadable store stops the node, caught or not.

**Not chosen.** Stopping the node for the tables too: if stored rows are the cause, each next owner would stop.

**Cost.** The object answers 503 for those seconds.

**Timers, calls, messages and writes** were left at first, since they also throw for an author's bad arguments. Each now checks those, and then runs within `ObjectState.callEngine`.
So do kept replies, and the last steps before a commit. Only a turn that is too large, or needs another jar, may fail there without suspending its object. A broken invariant stops the node, caught or not.
An event whose replacement turn throws, as a chore's does, used to stop each owner in turn. It too suspends only its object.

That takes a lambda for each such step, which we did not time. The codecs and the feeds stay outside, since they run the author's code.

**Test.** `EngineFailuresTest`, in which `anAuthorsBadArgumentsSuspendNothing` is the other side.
