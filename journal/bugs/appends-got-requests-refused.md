# A few large writes got requests refused

**Fixed.**

**How it showed.** Six clients that each wrote 1 MB at once got 429 for `link_full`.

**Found by** [a benchmark of unusual loads](../what-was-not-tuned-for.md).

**Cause.** An owner takes a node's requests only while its link there has under 2 MB waiting, and its own appends counted.

**Fix.** Appends still stop at 2 MB. Other frames have 2 MB of their own, within 8 MB in all, which leaves room for the largest frame before any is dropped.

**Cost.** An answer may wait behind more on a slow link, where its request was refused.

**Test.** `LinksTest.aFewLargeAppendsLeaveRoomForAnswers`. We did not run the benchmark again.
