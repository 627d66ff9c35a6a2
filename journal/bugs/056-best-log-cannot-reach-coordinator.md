# A shard stayed ownerless if its best log could not reach the coordinator

**Fixed.** A voter that is behind now claims after 4 s, and fetches what it lacks. If its log has parted from the best, it makes the next claim in the other's name.

**How it showed.** The owner died. Of the two voters left, the one with the last write could not reach the coordinator, and the other never claimed.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Only a voter whose own log satisfied T3 would claim. That rule was older than a claimant's ability to fetch.

**The fix.** A voter also claims when the best log that it has heard of would satisfy T3, after ten more deferences (`OwnerWatch`). A claimant that has to give way still invites the better voter,
but it also asks the coordinator for the very record that the other would ask for, and passes on the outcome (`Claimant.giveWayTo`). To the better voter that is a claim of its own which has landed.
The model lets any voter claim at any moment, so it needs no new step.

**The tests** are `TakeoverStoriesTest.aVoterThatIsBehindClaimsIfTheBestLogCannotReachTheCoordinator` and `andAlsoIfItsOwnLogHasPartedFromTheBest`.

**The cost.** Nothing while the best log can claim within 4 s. A claim that is given up costs the coordinator one more request.

**Review.** The first fix left the parted log open: it takes a former owner that returns with writes that never became durable, a successor that dies before cutting them off, and a third voter that
cannot reach the coordinator. To let the claimant cut its own log would have been a new step in the protocol, and the claim in another's name is not.
A second review had the better voter restart, lose its disk, or hear no word of the claim, just after it was made in its name, and nothing was lost (`aClaimInAnothersNameLosesNothingWhateverBefallsThatVoter`).
