# A stream said that files were gone which it had not listed

**Fixed.**

**Found by** seed 953501496 of `simulate --backups`.

**How it showed.** After a step of the clocks, a stream stopped short and said "files are gone". It could also have begun again, for a gap that was not there.

**Cause.** A run with no file for two hours is listed only at every fiftieth look. A new era makes any run seem so old, until its next file.

**Fix.** Before a stream calls anything missing, it lists every run.

**What failed.** At first it then took a shorter step, and so could crawl through an ended era for ever, short of a real gap (seed 954501082). It now repeats the same step. That seed, at 22c144cc, passes with this change. No story of ours fails without it.

**Cost.** While files really are missing, every other look lists the runs that have ended too.

**Test.** `StreamStoriesTest.aNodeThatWroteNoFileWhileAnEraBegan…`.
