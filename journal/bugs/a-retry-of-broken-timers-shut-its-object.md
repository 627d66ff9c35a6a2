# A retry of many broken timers shut their object for minutes

**Fixed.** It was caused by [giving each parked event its usual tries](a-resume-gave-an-answer-one-try.md), and no release had it. Nothing was lost.

**How it showed.** Found by a tester of that fix. A show with 10,000 parked timers, whose handler still threw, answered 429 for over 100 s after `resume`. At 50b9371 it took 2 to 6 s.

**Cause.** A throw ends its batch, so each timer took a round of replication of its own, and requests wait for parked timers.

**Fix.** Once 16 timers have used up their tries, each further one gets a single try, in whole batches. At first they had to be in a row, [which was not enough](sound-timers-undid-the-shortcut.md).

**Test.** `ParkedReplayTest.onceManyTimersHaveUsedUpTheirTriesTheOthersGetOneEach` failed without the fix.

**Cost.** A timer that would have worked at its second try can stay parked behind those, until the next retry.
Answers and messages keep all their tries, since an answer that stays parked can cost an approved hold. So a retry of thousands that still throw takes a round of replication for each.
