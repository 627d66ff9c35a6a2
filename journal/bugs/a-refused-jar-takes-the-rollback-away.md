# A refused jar takes the rollback away

Fixed. A review of changed tests found it, and it was shown on real nodes. 2d95dd09 does not have it.

**Promise.** A jar that is refused changes nothing, and such a deploy "counts for nothing" (P205, P207).

**How it shows.** The bad jar b is deployed over a. Its repair is refused at the check. `deploy --rollback` then exits with 1, and every node stays on b,
though each still keeps a. The operator needs the file of a. The table of rollbacks in `docs/upgrading.md` says so of a deploy "that stopped by itself", against the two sentences above.

**Cause.** `Deployment.rollBack` refuses after any `stop`. That mends a rollback which comes just too late for a jar that had served. A jar that is refused at its check has served nowhere.
`DeployIT.anObjectThatARollbackLeavesWaiting…` had this very order of commands, and its refused deploy was moved behind the rollback.

**A way to mend it.** Refuse only after a stop that went back, which has `settled.id` above `stop.id`, and put the test back in its order.

**Fix.** As proposed. `DeployIT` has its order back, and `DeploymentTest.aJarThatIsRefusedLeavesTheRollbackAsItWas` is new. So `deploy || deploy --rollback` goes back one jar after a refusal, as it did.

**Test.** `faults/outside/mended/a-refused-jar-takes-the-rollback-away.py`.
