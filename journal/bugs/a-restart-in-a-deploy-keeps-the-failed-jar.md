# A node that restarts during a deploy keeps the jar that failed

Fixed. An independent test of deploys found it by reading `JarChoice`, and showed it on real nodes. 2d95dd09 does not have it.

**Promise.** Every node goes back, and restarts do not run the jar that failed, even if it was copied over `--app` (P205, P206, P207).

**How it shows.** The cluster runs b. The jar c is copied over `--app` and deployed. One node that is not a first node is restarted in the last step,
by SIGKILL or SIGTERM. The deploy then goes back, since turns hang. That node stays on c, and answered for 12 of 48 tills.
Every node that restarts later joins it on c. If an operator ends the deploy, `deploy --rollback` exits with 0 while that node runs c.

**Cause.** `wouldJumpTheTrial` lets a node start on the jar once the stage is `ALL`, and `atStart` takes its changed `--app` for an order, which it saves in `restarts`.
`Deployment.undone` then sees that `prefersOwn` differs between the nodes, and only stops the deploy, keeping `restarts`.
A node that restarts in an earlier step waits for `ALL`, so by reading it ends the same way.

**A way to mend it.** An `--app` that is the jar on trial is no order. Or `undone` does not count the orders for the jar that it undoes.

**Fix.** An `--app` that has changed to the jar on trial is no order. The node starts on the cluster's jar, and takes part in the deploy. `DeploySeedsTest` had the same mistake in its own account, and now demands this.

**Test.** `faults/outside/mended/a-restart-in-a-deploy-keeps-the-failed-jar.py`, also with `--rollback --term`.
