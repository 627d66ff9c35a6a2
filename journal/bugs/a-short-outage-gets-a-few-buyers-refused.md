# A short outage gets a few of the full sale's buyers refused

**Open, and traced only in the unit tests' rig. Found by** timing the full sale in turn with 2d95dd09, on a quiet host. No hold is lost.

**How it shows.** After the provider was down for two seconds, 4 to 8 buyers got 429, and the sale took 1 to 3 s to come back. At 2d95dd09 none did, and it took no time.

**Cause, in the rig.** While the outage's charges take half of the turns, new calls wait for slots. A show's wait is its unsent calls divided by its share of the turns, which is taken to be one over the shows that have calls waiting (`Pace.share`).
That is right only if each of those has calls enough to stay in line. Small shows leave after one turn, so a show that makes four calls in five was given a tenth. With 2,000 unsent calls it was taken to have 20,000 ahead.
The rig's buyers come in steps of 10 ms, which probably makes this worse than on real nodes. At 20,000 holds a second its writes waited from two to four seconds after the outage, and none was refused.

**To try.** Take the larger of that share and the object's own part of the latest answers. It was not built, since the share is what keeps [a crowd of shows](../admission-by-answers.md#wrong-guesses) from losing holds, and no host was free to run the full sale.

**Test.** `CallDebtTest.norBesideManySmallShowsWhereConnectionsAreFew` is expected to fail.
