# A jar's probation went by the wrong turns

**Fixed.** A probation belongs to its jar, and counts every node's handlers.

**Found by** a review, for the first case, and by an independent test of deploys on real processes.

| how it showed | cause | fix |
|---|---|---|
| In the middle of an upgrade, three bad requests undid a deploy that had served hundreds | Nodes of 0.1.0 report no proof | Before format 14, a jar that has passed its trial counts as proved |
| By reading, so they would if only a restarted node had served it | That node had no probation | Every node reports three good turns, though only those that saw the trial complain |
| A jar that always failed stayed after the deploy was repeated, or another jar was refused | Each new order dropped the probation | It is kept by the jar's digest, and leaves out the turns of other jars |
| So it did with one idle socket | The runtime's own turns counted as successes | Only turns that ran a handler count, in a trial too |

**Not taken.** Letting any node that cannot prove forbid the way back: one restart would keep a bad jar.

**Cost.** During an upgrade from 0.1.0, a bad jar that had no traffic in its trial stays until it is rolled back, as in that release. There is one more counter, `holdfast_application_turns_total`.

**Tests.** Four in `DeployOrdersIT`, from `soItDoesThoughItWasDeployedAgain…` on. On real processes, [mixed-deploy.py](../../faults/outside/tally/mixed-deploy.py) and [the tester's script](../../faults/outside/mended/a-bad-jar-outlasts-its-probation.py).
