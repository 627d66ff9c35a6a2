# A stream said that files were gone which it had not listed

**Fixed.**

**Found by** seed 953501496 of `simulate --backups`.

**How it showed.** After a step of the clocks, a stream stopped short and said "files are gone". It could also have begun again, for a gap that was not there.

**Cause.** A run with no file for two hours is listed only at every fiftieth look. A new era makes any run seem so old, until its next file.

**Fix.** Before a stream calls anything missing, it lists every run.

**Cost.** While files really are missing, every other look lists the runs that have ended too.

**Test.** `StreamStoriesTest.aNodeThatWroteNoFileWhileAnEraBegan…`.
