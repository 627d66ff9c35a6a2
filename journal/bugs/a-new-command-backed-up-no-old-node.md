# In the middle of an upgrade, only the old release's `backup` worked

**Fixed.**

**How it showed.** A test of the upgrade from 965d927b found it. While any node was of that release, the new `backup` gave up after eight attempts. `export` begins in the same way.

**Cause.** The command named the newest format that it knows, and a node refuses one that is newer than its release.

**Fix.** `PinnedCluster` asks each node which format it stores, and names that one if it knows it. Rows of a later format are still refused.

**Test.** `BackupCommandTest.aNodeOfTheLastReleaseIsCopiedInItsOwnFormat`. On a real cluster, both releases' commands then worked with none, one, two and three new nodes, and the old release restored the new command's backup of a mixed cluster.

**Cost.** One more request to each node.
