# One lost receipt kept a newcomer from catching up

**Fixed.**

**How it showed.** A planned newcomer installed its snapshot, and was still 23 entries behind 93 s after the last fault.

**Found by** seed 88080141, at 965d927b.

**The cause.** We had guessed at [the quiet shards' bug](restarted-node-never-catches-up.md), and the frames showed another. The newcomer was fetching from a donor, which became the owner and began a snapshot of its own.
Its parts came from the donor's run, so `DonorFetcher`'s receiver took them, installed them, and was thrown away. A cut lost the last receipt. The owner's repeats then reached `Follower`'s receiver,
which had never heard of that transfer and ignored them. Only twenty grace periods, ten minutes by default, would have ended that.

**The fix.** Any receiver confirms a last part if the copy already reaches its point. That is safe, since a receipt only makes the owner ask where the log stands. It costs nothing.

**The test** is `DonorStoriesTest.aDonorThatBecomesTheOwnerAndStartsOverGetsPastALostLastReceipt`.
