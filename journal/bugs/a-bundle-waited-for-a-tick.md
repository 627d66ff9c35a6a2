# A bundle waited for a tick

**Found by** running the stories under other salts. With 5303, the last read of `everyRequestIsAnsweredAndRunsOnceWhenAGathererIs` was 1.1 ms over its 20.

**Cause.** A bundle is due after 3 ms, but only a flush sends it, and nothing asked for one. Once a crowd had ended, it waited up to 10 ms more for a tick, on the way in and again on the way out.

**Fix.** After each flush, `Node.setAlarm` has the loop woken when a bundle will be 3 ms overdue.

**What failed.** Waking the loop just as a bundle is due sent more packets: `aCrowdReachesItsOwnerThroughAFewNodesInBundles` then broke its bound under 2 of 10 salts.

**Cost.** A node that is bundling sets a timer every few milliseconds. That was not measured.

**Tests.** `BundlesTest.theLoopIsWokenOnceWhenHeldFramesAreOverdue`. `GatheringStoriesTest` is unchanged, and passes under the salts 5301 to 5320.
