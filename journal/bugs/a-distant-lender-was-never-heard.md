# A claimant threw away each answer of a voter that was 200 ms away

**Mended.** Once a claimant has waited in vain for the entries that it lacks, it gives a voter that is up 600 ms for them, and not 200.

**How it showed.** In a story, the voter with the best log could not reach the coordinator, and was far from the claimant. With a round trip of 196 ms the shard was still shut after 20 s.
At 198, 398 and 400 ms it took 8 to 9 s and a second claim. Nothing was lost.

**Found by** a tester of the core, by reading. The tester expected every round trip over 200 ms to stall. Of about 100 that we tried, up to a second, only those four did.

**Cause.** `Borrower` gave up after 200 ms. The claimant fenced that voter again, and dropped the tail that came meanwhile. At most distances a repeated fence had its answer on the way, which began a new attempt in time to take the old one's tail.
Near a multiple of the time between fences it had not.

**Fix.** `Borrower.isOverdue`. The first wait is as before, and so is the wait for a voter that is down. Of the 29 round trips that we tried again, each now opens the shard with its first claim, within five round trips and a little more.

**Test.** `SlowLinkStoriesTest.aClaimantCatchesUpFromAVoterThatIsFarAway` has those four round trips, at which the story stalled without the fix. It was not staged on real links.

**Cost.** If a claimant's question or its answer is lost a second time, or the voter then hangs, the shard opens up to 400 ms later.

**A tester's attack, at e0f3fb00.** On real processes, proxies gave all peer links round trips of 196, 198, 300 and 398 ms, and the owner was killed as a voter that had missed writes came back. All shows answered within 4.6 s, that node's start included, and all 144 holds were there. The best voter could reach the coordinator and 50b9371e was not run, so this showed no harm but did not show the stall or its cure.
