# An emptied node ran a replaced jar

**Found by** an independent test of deploys, on real processes.

**How it showed.** All nodes had been restarted on jar c, long after b was deployed. They then started together, one with an empty disk. That one ran b for good, and `status` was well.

**Cause.** Only running nodes knew of the restarts, and the record still named b. The node chose once, before the others had reported.

**Fix.** [A restart is saved in the record](../one-record-of-jars.md), and becomes the cluster's jar once all have it. A node chooses afresh from each survey, and borrows only from the nodes in that one.

**Tests.** `DeploySeedsTest`, `JarChoiceTest.anEmptiedNodeKeepsTheJarThatItWasRestartedOnThoughNoOtherNodeRuns`, `DeployOrdersIT.aJarThatAllNodesWereRestartedOnIsThatOfAnEmptiedOneWhateverItsOwn`.

**Cost.** Format 12.
