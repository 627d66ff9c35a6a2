# A claimant on a slow link never got the entries that it lacked

A claimant now waits for as long as its lender's bytes keep coming, up to 30 s for each batch of entries.

**How it showed.** We suspected it from reading, and a story confirmed it: with the coordinator out of the best log's reach, the shard stayed shut.

**Found by** reading the code at fbaa771, as one of [the suspicions](suspicions.md).

**The cause.** A claimant gave the lender's answer 200 ms, though it may be megabytes long. It then dropped the answer when that came, and asked again (`Borrower`).

**The fix.** Neither the fetch nor the claim lapses while a frame from the lender is arriving (`Network.isReceiving`).

**The test** is `SlowLinkStoriesTest.aClaimantWaitsForATailThatTakesSecondsToArrive`.

**The cost.** If the question was lost, and the lender's link is never idle, the claimant asks again only after 30 s.

**Review.** We read the fix. A lender that dies in the middle of a frame stops counting as arriving after at most 750 ms. In `andTurnsToAnotherVoterIfTheLenderDiesInTheMiddleOfIt` its power is cut while the tail is on its way, and the shard reopens with every hold. The first story fails without the fix.
