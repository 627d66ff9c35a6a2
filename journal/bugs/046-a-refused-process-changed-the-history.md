# A process that was refused still changed the history of jars

**Fixed.** A node checks its jar, then takes its folder and joins, and only then adds the jar to the history.

**How it showed.** A draft was started on a data folder that was in use. It never ran, and yet the finished jar was refused for a conflict with it.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** The jar was admitted before anything else was tried.

**Fix.** `Schemas.check` changes nothing, and the peers' port is tried beforehand too. The jar is still in the history before the node can own a shard.
A node whose clients' port is taken has served its peers by then, so its jar rightly counts.

**Test.** `UpgradeIT.theJarOfAProcessThatWasRefusedDoesNotCountAgainstLaterOnes`. **Cost.** One more read of the coordinator at start.

**Review.** Its script passed on real processes, and a reading of the fix found no way round it.
