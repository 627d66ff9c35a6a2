# A rate limit defeated the pacing of calls

**Found by** an independent test of calls. A destination had a rate of 100 a second, and one object was asked for 400 holds. All were granted, and 10,617 of 11,988 expired before their charges were sent.

**Cause.** The pace was the slots over the time of an answer. Nothing told it of the rate.

**Fix.** [Admission goes by answers](../admission-by-answers.md), and never assumes more than the rate. In the same test, all 3,353 holds that were granted were paid.

**Cost.** Timed calls can no longer be queued behind a rate for longer than their time-outs allow. Their routes get 429.

**Test.** `CallDebtTest`, in every fourth seed.
