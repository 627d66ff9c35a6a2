# A choked provider got holds that it could not charge

**Found by** the sale among 309 hosts, where [436,510 holds expired before their charge had reached the provider](../where-the-time-goes.md#the-expired-holds).
An independent test then narrowed the link to 20 kB a second in a sale of 1,000 holds a second, and 19,890 expired uncharged.

**Cause.** A7 went by the calls that waited for a slot. With slots to spare, calls kept leaving, and looked as if they had been sent in time.

**What failed.** 424c12fb called a service choked if its calls hung, and let none queue. It showed no gain on real nodes. After 64 time-outs the service was both choked and down, so a node granted about 50 holds a second. It was reverted.

**Fix.** [Admission goes by answers](../admission-by-answers.md). In the same test, 2,238 holds were granted once the choke was five seconds old, and 102 of those expired uncharged.

**Cost.** Those buyers get 429. Nothing can save the holds that were granted before the queue showed.

**Test.** `CallDebtTest`, whose seeds trickle at any rate and hold time.
