# Old disks on all of a shard's nodes passed unnoticed

**Fixed in part.** A disk is now known to be old if it is from before its node's last start, or more than about five seconds of writes behind (D9). With a majority of such disks the shard stays shut.
**The rest is a limit of [the fault model](../../docs/fault-model.md):** all disks go back, with a reboot, and lose only what was written since the coordinator last heard from their nodes; or the coordinator goes back with them.

**How it showed.** Every node was rebooted on a snapshot from its previous run. Ten writes were saved and five read, and nothing said so.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** A reboot takes the mark away, and then the disks are compared only with each other.

**The fix.** A disk notes each run before the coordinator counts it, so a counted run on this very disk of which it has no note proves that it is old (`RunNote`).
A running node also tells the coordinator every five seconds how far its log is synced, if that has changed (`Progress`). Nothing waits for that write.

**Why the rest stays open.** If every disk returns to a moment after the last thing that the coordinator heard, all that is left is exactly what a power cut at that moment would leave, after which the shard must reopen.
Only a write to the coordinator before every answer could tell them apart, and then owners could not serve without it.

Asking other nodes what they saw would not close it, and was not built. Only a shard's own nodes learn its positions for certain, a request may have entered at one of them, and three nodes have no others.
Nor can the shard begin a timeline whenever it reopens without proof, in case something was lost. Every power cut would then end what a loss ends, such as its sockets' sessions, and `timeline()` promises to change only with an operator's act.

**The tests.** `OldDiskStoriesTest`. Its story `aShardStaysShutIfAllItsDisksGoBackWhileTheCoordinatorHearsNothing` shows the open part. The model needs no change: these are more ways to reach its disk that is known to be old.

**The cost.** Two fresh reads and a small synced file at each start, and a write to the coordinator every five seconds from each node that writes. Once a node has run on an old copy,
the newer disk counts as old too, since the copy may have acknowledged writes meanwhile. If a majority did so, `accept-loss` is needed even with the newer disks back.

**What would not do.** The shard's record names only its owner's run, so it convicts one disk of three, and the shard reopens. A later run alone proves nothing either: the node may have died while it started.

**Review.** We ran the case that first showed it again, and it held. We read the rules for a sound disk that is taken for old. That can happen if a killed process's registration lands just after its successor has read the count, and the successor dies before its first checkpoint. That is [mended](a-late-registration-condemned-a-disk.md). Three of the stories fail without the fix.
Reading also showed that [a run on another disk wiped out the evidence](a-run-on-another-disk-erased-the-evidence.md), which is mended too.
