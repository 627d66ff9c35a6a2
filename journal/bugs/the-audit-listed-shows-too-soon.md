# The benchmark's audit listed shows while given-up requests still ran

**Fixed.** It was the audit's fault, and no hold was lost.

**Found by** [an upgrade under load](../../faults/outside/verdicts.md), whose audit reported 53 charges for holds that the shows lacked. We staged it with no upgrade, by giving three nodes about one core:

    ./holdfast bench sale --rate 6000 --watchers 500 --other-shows 500 --other-rate 200 --duration 10s --nodes 3 --hold-time 3s --abandoned 0.02

| build | "lost hold", before | other wrong histories, calls and ends | either, after the fix |
|---|---|---|---|
| 2d95dd09 | 72 | 125 | 0 |
| f9a9bec9, or one just after it | 68 | 73 | 0 |

**Cause.** A request that its buyer has given up may still run. Some did so after their show's counts had been read, and their versions then lay beyond the listing.

**Fix.** If any buyer went unanswered, the audit first waits until those shows' versions stand still for ten seconds (`Stillness`), for thirty such spells at most. No verdict has changed, so a hold that is really lost is still reported.

**Cost.** A run that has failed already takes ten seconds longer, or more.

**Test.** `StillnessTest`, and the runs above.
