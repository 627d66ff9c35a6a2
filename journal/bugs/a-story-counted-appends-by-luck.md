# A story counted appends by luck

**Found by** running the stories under other salts. `aPaymentThatNobodyIsWatchingRidesWithTheNextHold` failed under 31 of 200.

**Cause.** It demanded exactly 100 appends to one follower for 100 holds, among syncs and hops of random length. The design allows others:

- The follower that no majority needs may get two holds at once.
- A tick that finds a hold waiting for a slow sync flushes. That sends a payment which was logged behind the hold, and asks an unhurried follower to acknowledge.

**Fix.** The story keeps its workload, and is told twice. With even syncs and hops, the follower that the majority needs must get exactly 100 appends, and the other no more.
Then, and with uneven ones too, each append must bring a new hold or be such a tick's, and no entry may be sent twice. Both pass under 100 salts.

**What we undid.** The first replacement had no exact count, and a review called it looser. It also excused a round at an idle owner's first call, which was the system's waste:
`Tenure` asked for it though a majority had just accepted an entry. An accepted question now puts off the next. Without that, the even story counts 101 under most salts.
