# A lost base was never replaced

**Fixed.** The lag showed it.

**Found by** seed 731503006 of `simulate --backups`.

**How it showed.** The place was swapped for an earlier copy, and then lost an idle shard's base. No new moment could be restored from then on.

**Cause.** The owner had claims of one epoch in two runs. The node that reads back took the one that it had read last for the newest, and so asked the owner to replace a base that it had long replaced.

**Fix.** Among claims of one epoch it takes the one with the latest frontier (`BriefChain`). That costs nothing.

**Test.** `FlawedBackupsTest.aLostBaseIsMissed…`.
