# A rebuild ignored a node that was found again

**Fixed.** `rebuild-coordinator --found n3` lifts the bar of a node that reports (R8).

**How it showed.** A rebuild went ahead with `--lost n3`, and left a shard shut. n3 was found with the newest writes, and the rebuild was repeated as the runbook says. It stayed barred, and ten writes became five.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Any disk's word barred a node for good.

**Fix.** The flag lifts the bar. That is safe in a rebuild alone, because the node has restarted and the new generation shuts its earlier runs out. Without the flag, a barred node that reports
a disk with a seat stops the rebuild, and the message names the flag.

**Tests.** `RebuildStoriesTest.aNodeThatWasDeclaredLostIsTakenBackOnTheOperatorsWord`, and `RebuildTest.aBarIsLiftedOnlyForANodeThatIsNamedAndReports`.

**Cost.** A new flag, and one more reason for a refusal.

**Review.** With real processes, the second rebuild was refused without `--found`, and named the flag. With it, and the `accept-loss` that R7 demands for another node's lost disk, all ten writes were there.
A second review took a node back after its shard had gone on without it, and then rebuilt once more. Nothing was undone, and the bar stayed lifted (`aNodeThatIsFoundAfterItsShardWentOnUndoesNothingAndStaysUnbarred`). With the fix taken out, its tests fail.
