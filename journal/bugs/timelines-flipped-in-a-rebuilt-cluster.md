# In a cluster that 0.1.0 had rebuilt, `timeline()` flipped with the owner's release

**Fixed.** No release had it. Found by an independent test of the operator's tools.

**How it showed.** 965d927b rebuilt its coordinator, and one node was upgraded and then rolled back. Each time 4 of 9 sockets were closed, and their objects' timeline went from empty to a name and back.

**The cause.** [Every rebuild begins a timeline](ids-repeated-after-a-rebuild.md), and upgraded owners applied that to past rebuilds too.

**The fix.** Only a rebuild by this release does. It marks its generation by a token below 2^40, where 0.1.0 drew 63 bits (`Generation.forTimelines`).

**Not chosen.** Changing the name at `finish-upgrade`, which would still close every socket once.

**The cost.** One in eight million of 0.1.0's rebuilds passes for a new one. A cluster that this release rebuilds, and that is then rolled back to 0.1.0, gets its former names again.

**The test** is `RebuildTest.onlyAGenerationThatThisReleaseHasDrawnBeginsATimeline`. The tester's script passes.
