# A second bad jar went back to the first

**Fixed,** from format 16 on. The way back ends only at a jar that was proved, or that no deploy brought.

**Found by** [an independent test of deploys](../disks-and-deploys-from-outside.md), on real nodes.

**How it showed.** Two jars whose turns fail were deployed in a row, without traffic. Then 60 of 60 requests got 500, and `status` exited with 0.

**Cause.** The record knew only the jar before, and the nodes took a jar that they went back to for sound. By reading, one failed request to the first jar also excused every failure of the second, which is judged against it.

**Fix.** A deploy over a jar that is still being judged notes the jar before that as the record's `fallback`, and later ones keep it. Nodes keep its file.
If the newest jar fails, the cluster goes back one jar, judges that in its turn, and then goes back to the fallback. An unproved jar's failures excuse none of its successor's first turns.

| not taken | why |
|---|---|
| Go straight back to the proved jar. | The one between may be sound, and an urgent fix. |
| Note the proved jar as the one that was replaced. | `--rollback` would go back two jars. |
| Let each node remember it. | A restart would forget it. |

**Cost.** Format 16, and a third jar on each disk until the newest is proved. We first kept it until the next deploy, which `DeployIT.deploysLeaveNoClassesOrFilesBehind` caught. Requests get 500 for a second or two for each bad jar.

**Limits.** Of three or more unproved jars in a row, only the last two are tried. A jar that an operator has rolled back to is not judged.

**Tests.** `DeploymentTest.whateverWasDeployedWithoutTraffic…` checks the rule over seeds. `DeployOrdersIT.soDoesTheUnprovedJarThatItGoesBackTo`, and [the script](../../faults/outside/mended/a-second-bad-jar-goes-back-to-the-first.py).
