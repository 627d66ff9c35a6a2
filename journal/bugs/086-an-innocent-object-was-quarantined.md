# An innocent object was quarantined, and a guilty one cost up to four owners

**Fixed where the culprit is a turn that allocates in the application's own loops or arrays.** Such a turn is now accused before it can exhaust the heap, and that excuses its neighbours.

**How it showed.** A timer slept for eight seconds, while requests to other objects exhausted three owners' heaps. The sleeper was quarantined for good. And `MistakesIT` accepted two to four deaths, where two are promised.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The causes.** A trial counted as alone if no other *trial* ran beside it. A hoarding turn was accused only if the loop saw it twice and got that into the log before the heap was gone. Reading the code found two more:

- If the second dead owner came back before the first, its death was counted as the first, and the other's was then ignored.
- If a trial's worker was slow to post its `hold`, the loop accused the event as slow, and `hold` then acquitted it before it had run. That reset its deaths, so it could kill without end.

**The fix.** A turn that has allocated a sixteenth of the heap is *greedy*. It pauses at a [checkpoint](091-greedy-fold.md) until its accusation is durable, or for two seconds.
A trial that runs beside it, and is not greedy itself, is recorded as not alone within the same pause. `Restriction.given` counts deaths in any order, and a late `hold` withdraws the accusation without acquitting.

**What else we weighed.** Counting a death only against a trial that has allocated much would let off a turn that exhausts the heap in one call of the JDK's, which no checkpoint sees, and that turn would kill for ever.

**What is left.** For the same reason, a slow trial is still blamed if something that no checkpoint sees exhausts two heaps beside it. The log of the two cases is the same.

**The tests.** In `QuarantineTest`: `aSlowTrialIsNotBlamedForHeapsThatAGreedyNeighbourExhausts`, `aGreedyEventThatKillsAtOnceCostsOnlyTwoOwners`, `twoDeathsAreEnoughThoughTheSecondOwnerSpeaksFirst` and
`aTrialThatSeemsSlowBeforeItHasBegunKeepsItsDeaths`. `MistakesIT` demands exactly two deaths. `aGreedyTurnWaitsForAMajorityButNotForEverAndLeavesNoSuspicion` and `FullHeapIT` show that correct greedy turns go on.

**The cost.** A greedy turn waits for one round trip and up to one tick. Each turn of a loop in a handler counts down a field, and each run of turns reads its thread's meter. We did not measure that.

**Review.** `WatchdogTest` fails if a greedy turn does not pause. For what is left, `UncontainedTest.aSlowTurnIsNotQuarantinedForHeapsThatAStaticFieldExhaustsBesideIt` is expected to fail.

**An attempt at the rest, which failed.** We had the node excuse a trial that is not greedy when [the heap's reserve](084-a-leak-in-an-objects-fields.md) is spent beside it.
In a story in which the trial's own turn spent the reserve and then the heap, it cost all 20 owners that the story allowed and was never quarantined, where it now costs two.

We then looked for a sign that would tell the two apart, in a JVM with ZGC and 256 MB. When the reserve was spent, an innocent thread that slept beside a leak was waiting, and had allocated 35 kB.
A guilty one that had given its hoarding to `CompletableFuture.runAsync` was waiting too, and had allocated 81 kB. One that asked the JDK for a single huge array had allocated 608 bytes.
So any rule that reads the turn's own thread, and lets the sleeper off, lets such a culprit kill every owner for ever. That is worse than stopping one object of a cluster whose nodes are dying anyway, so we took the change out.

**The JDK's arrays** now [meet a checkpoint](091-greedy-fold.md#checkpoints-inside-the-jdk) too, so a turn that asks for a huge one is accused first. With such a timer in place of its own, `MistakesIT` counted two deaths, in one run.
