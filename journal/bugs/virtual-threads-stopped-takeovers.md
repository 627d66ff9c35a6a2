# An application's looping virtual threads stopped takeovers

**Fixed.**

**How it showed.** A handler spread its work over one virtual thread for each core, and that work looped. When another node died, none of its shards was taken over.

**Found by** an independent test of what the code assumes of its platform, at 965d927b.

**Cause.** The JDK takes no carrier from a virtual thread that computes. The coordinator's client, the watchdog and the links ran on virtual threads too, and the admin port used the common pool.

**Fix.** All of a node's own work runs on platform threads (`Errands`). A member of the coordinator runs no application, and keeps its virtual ones.

**Cost.** Some more threads. At most 128 questions to the coordinator are under way at once. The application's loops still take their share of the cores until the node restarts.

**Test.** `PackagesTest.aNodesOwnWorkSharesNoSchedulerWithTheApplication`.
