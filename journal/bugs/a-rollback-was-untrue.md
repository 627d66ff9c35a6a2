# A rollback left a bad jar serving, did nothing, or went back two jars

**Found by** independent tests of deploys and of the documents, on real processes.

**How it showed.** Each of these exited with 0. A node that was cut off from the coordinator went on serving the bad jar. After a rollback and restarts on a bad jar, nothing happened. After a deploy that had gone back by itself, or one that was ordered in the last seconds of another, it went two jars back. A review also found that losing one node ended a rollback.

**Cause.** The command counted only nodes with a session. The test for a repeat came before that for restarts. A deploy that went back kept the jar before the present one within reach. The jar to replace was read before the new one was packed, and trusted afterwards.

**Fix.** `deploy` and `status` compare the reports with the nodes that are up, and with the jar that each should run. `Deployment.rollBack` refuses, and says why, after restarts and after a deploy that went back by itself. The jar to replace is read within the record's change. A rollback is settled once any one node has checked its jar.

**Tests.** `DeployOrdersIT`, four tests of rollbacks in `DeploymentTest`, and `DeploySeedsTest`. The test of an order in another deploy's last seconds passes on 2d95dd09 too, since its jar is too small to open that window. A jar of 150 MB on real nodes showed the bug, and no longer does.

**Cost.** A rollback no longer rehearses. `status` exits with 3 for a node that is up and has no session, once anything has been deployed.

**Not taken.** Taking a cut-off node's shards away, which needs the coordinator that it has lost. Passing the record over the links: the node could not save the jar's declarations.
