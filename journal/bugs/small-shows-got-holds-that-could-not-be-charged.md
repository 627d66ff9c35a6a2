# Many small shows got holds that could not be charged

**Found by** an independent test of calls. Buyers asked 6,000 shows for three times what 60 connections could charge, and 9,933 of 14,274 holds expired uncharged.

**Cause.** An object with no call waiting was never paced, however long the queue was.

**Fix.** [The debt is counted for the node](../admission-by-answers.md), and an object's first call needs room too. In the same test, 10,961 of 10,962 were paid.

**Cost.** A quiet object can get 429 because many others have calls waiting.

**Test.** `CallDebtTest`, in the seeds with 50 or 3,000 shows.
