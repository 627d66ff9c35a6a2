# A story counted appends by luck

**Found by** running the stories under other salts. `aPaymentThatNobodyIsWatchingRidesWithTheNextHold` failed under 31 of 200.

**Cause.** The story was wrong. It demanded exactly 100 appends to one follower for 100 holds, and the design allows others:

- The follower that no majority needs may get two holds at once.
- A tick that finds a hold waiting flushes. That sends a payment which was logged behind the hold, and asks an unhurried follower to acknowledge.
- An owner that has been idle may ask for a round for its first call (A6).

The total also let one needless append hide behind one shared one.

**Fix.** With the same workload, the story judges each append. It must bring a new hold, or be one of those cases. No entry may be sent twice, and all 100 holds must arrive.

**A wrong guess.** The first replacement did not know of the round, and failed under 72 of 200 salts.
