# One deploy hung all later ones

**Found by** independent tests of deploys and of what the code assumes.

**How it showed.** A jar whose name was not ASCII ended the deploying thread of a node with no locale. Long reports outgrew the 1 MiB of one answer from ZooKeeper, after which no deploy ended and no node started.

**Cause.** The name was made a path, and a step caught only `IOException`. Reports were read 500 at a time, and only their count of risks was bounded.

**Fix.** The name stays text, and a bundle's jars have plain names. Whatever a step throws is the node's problem, and only closing ends the thread. A report is cut to some 23 KiB, and 40 are read at once.

**Tests.** `ClassPathTest.aJarIsUnpackedUnderANameThatNoFileCouldHave`, `DeploymentTest.aBatchOfTheLargestReportsFitsInOneAnswerOfZooKeeper`, and the last test of [the large deploy](a-large-deploy-said-that-it-failed.md).
