# A shard stayed ownerless if its best log could not reach the coordinator

This is mended in part. A voter that is only behind now claims after 4 s, and fetches what it lacks. **One whose log has parted from the best still cannot take over.**

**How it showed.** The owner died. Of the two voters left, the one with the last write could not reach the coordinator, and the other never claimed.

**The cause.** Only a voter whose own log satisfied T3 would claim. That rule was older than a claimant's ability to fetch.

**The fix.** A voter also claims when the best log that it has heard of would satisfy T3, after ten more deferences (`OwnerWatch`).

**The test** is `TakeoverStoriesTest.aVoterThatIsBehindClaimsIfTheBestLogCannotReachTheCoordinator`. The fix costs nothing while the best log can claim within 4 s.

**What is open.** It takes three faults at once: a former owner returns with writes that never became durable, its successor dies before cutting them off, and the third
voter cannot reach the coordinator. The former owner then claims every few seconds and gives up each time, until the third can claim or the successor returns. Nothing is lost.
A claimant would have to cut its own log, which is a new step in the protocol and its model. We did not try that. The story `andAlsoIfItsOwnLogHasPartedFromTheBest` shows it.
