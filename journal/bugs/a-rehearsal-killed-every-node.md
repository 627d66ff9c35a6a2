# A deploy's rehearsal killed every node

**Found by** an independent test of deploys, on real processes.

**How it showed.** A jar whose handler fills the heap ended all three nodes at once, before any had switched. If it had been copied over `--app`, they died again at each start, and the deploy never went back.

**Cause.** Every node loaded and rehearsed a jar before the first nodes tried it.

**Fix.** [The others only fetch it](../one-record-of-jars.md#who-runs-a-jar-first) until the last step, and rehearse it only if a first node has done so to the end. A node that would start on that jar waits for the outcome, and moves the record on meanwhile, since the others may all be dead.

**Tests.** `DeployOrdersIT.onlyTheFirstNodeRunsAnyOfAJarThatFailsThereAndItGoesBackToTheSameLoad`, and `DeploySeedsTest` for the starts.

**Cost.** A deploy on idle nodes takes one rehearsal longer. A jar that only a later node refuses has run on the first ones by then. If the first nodes are too busy to rehearse, idle nodes switch cold.
