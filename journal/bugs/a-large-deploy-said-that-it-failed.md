# The deploy of a large jar said that it failed, and then happened

**Found by** an independent test of the stated limits.

**How it showed.** With jars of 270 MB the command exited with 1 after 45 s, and the nodes switched 20 s later.

**Cause.** Within the ten seconds of one admin request, the node unpacked the new jar and deflated both it and the present one.

**Fix.** The order only hands the upload to the shelf. All long work is part of the deploy, which the command follows for as long as any node answers. Nodes wait for a jar while it is being checked or is still spreading. A bundle does not deflate jars again, and a jar that is on the shelf is not packed again.

**Tests.** `DeployOrdersIT.anOrderIsAnsweredBeforeItsBundleIsReadAndTheNextDeployFollowsABadOne`.
