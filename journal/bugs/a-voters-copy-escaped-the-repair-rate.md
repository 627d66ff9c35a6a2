# A sound voter's copy escaped `--repair-rate` after 32 s

**Fixed, by undoing the change that caused it.**

**How it showed.** A voter was away while 120 MB were written, and the rate was 1 MB a second. With no further writes, its copy ran at that rate for 30 s, and then at up to 34.5 MB a second. No harm to live traffic was measured.

**Found by** a tester of [the change that made writes yield to a voter](054-snapshot-starts-over.md), in one run on real processes at aa9567a.

**Cause.** A snapshot that writes yield to needs no credit, and they yielded to any voter's that had lasted 32 s.

**Fix and cost.** They are those of [the worse bug of that change](a-slow-voter-stopped-a-sound-majority.md).

**Test.** It has none of its own. `SeedingStoriesTest.aSlowVoterStopsNoWriteReadOrTimer` fails if that pacing returns. We reran the tester's case once, and the copy ran at 1.1 MB a second.
