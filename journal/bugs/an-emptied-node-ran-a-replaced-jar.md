# An emptied node ran a replaced jar

**Found by** an independent test of deploys, on real processes.

**How it showed.** All nodes had been restarted on jar c, long after b was deployed. They then started together, one with an empty disk. That one ran b for good, and `status` was well.

**Cause.** Only running nodes knew of the restarts, and the record still named b. The node chose once, before the others had reported.

**Fix.** [A restart is saved in the record](../one-record-of-jars.md), and becomes the cluster's jar once all have it. A node chooses afresh from each survey, and borrows only from the nodes in that one.

**Tests.** `DeploySeedsTest`, `JarChoiceTest.anEmptiedNodeKeepsTheJarThatItWasRestartedOnThoughNoOtherNodeRuns`, `DeployOrdersIT.aJarThatAllNodesWereRestartedOnIsThatOfAnEmptiedOneWhateverItsOwn`.

**Cost.** Format 12.

## After a rebuild of the coordinator

**Found by** the same tester, by reading. The rebuilt coordinator had no record until a running node put it back. Meanwhile an emptied node started on its `--app`, however old, and a node that had missed a deploy on the jar before.

**Fix.** Each node's report to a rebuild ends with its copy of the record, and the rebuild stores the latest before any node joins, as it does the history of jars.
Earlier builds stop reading before it, so commands and nodes of both still work together, and then behave as before. Having the emptied node wait for the others would have needed a guess at how long.

**Tests.** `RebuildingTest.soIsTheLatestDeploymentThatAnyDiskKnows`, and [a script](../../faults/outside/mended/an-emptied-node-runs-a-replaced-jar-after-a-rebuild.py).

**Cost.** A few hundred bytes in each report. An emptied node now waits for a peer to lend it the jar.
