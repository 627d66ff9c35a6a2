# An outage during the first deploy leaves a cluster that cannot start

Fixed. An independent test of deploys found it by reading `Deployment.undone`, and showed it on real nodes. The script passes at 2d95dd09.

**Promise.** Service returns by itself, and every node ends a deploy on one jar (P11, P203).

**How it shows.** A cluster has had no deploy. The new jar is copied over `--app` and deployed. All nodes are killed while the first one checks it,
which lasts as long as the jar takes to declare itself. Once they are started again, each logs "Waiting for the deployed jar: cannot get app.jar, since no running node has it",
and none served after 75 s. By reading, only the very jar that was overwritten starts them again, since `deploy` needs a running node.

**Cause.** A starting node ends the trial, and `undone` settles on `replaces`. No node has put that jar on its shelf yet: a first node does so after its check,
and the others now do nothing until the step after it.

**A way to mend it.** The node that is told shelves `replaces` before the record names it, and the others as soon as they hear of the trial.
Or a trial that ends in its check does not settle on a jar that nobody is known to keep.

**Fix.** Every node shelves the present jar as soon as it hears of a trial. A trial that ends in its check settles on that jar only if it was the cluster's already, or a running node has it. Otherwise nodes start on their `--app`. `DeploymentTest.anOutageInTheFirstCheckSettlesOnNoJarThatNobodyMayHave` shows it.

**Test.** `faults/outside/mended/an-outage-in-the-first-deploy-ends-the-cluster.py`.
