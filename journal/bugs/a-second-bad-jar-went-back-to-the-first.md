# A second bad jar went back to the first

**Open.** No fix was tried.

**Found by** [an independent test of deploys](../disks-and-deploys-from-outside.md), on real nodes.

**How it showed.** Two jars whose turns fail were deployed in a row, without traffic. Then 60 of 60 requests got 500, and `status` exited with 0.

**Cause, by reading.** The way back leads to the unproved first jar, and the cluster settles there. It should lead to the last jar that was proved.

**Test.** [The script](../../faults/outside/open/slow/a-second-bad-jar-goes-back-to-the-first.py).
