# A run that woke from a pause put its mark back, and an old disk was trusted

A follower hung and was paused. An operator started it again on a copy of its volume, on the same machine, and it confirmed three more writes before it and the owner died. The first process then woke, and the node was next started on an older snapshot. That disk was trusted, and the three writes were lost.

**Found by** a tester of [the fix that caused it](a-kill-while-starting-cost-the-vote.md), on real processes. No released build had it.

**Cause.** `StartNote` takes a mark of an earlier run as proof that the later run never answered a peer. But all runs of a disk mapped one file, so the earlier run could write its mark over the later one's.

**Fix.** A run puts a new file in place of the old one before its first mark. An earlier run can then write only to a file that nobody will find.

**Test.** `MappedMarkFileTest.aSupersededRunThatWakesCannotPutItsMarkBack` fails without the fix, and the tester's case now loses nothing.

**Cost.** A kill between that and the first mark, which are a few system calls apart, costs what a reboot does.

**Not chosen.** A lock on the file says nothing once its holder has died, and a second run that had started beside it would hold none.

**A tester's attack on the latest fix.** We killed starting nodes 30 times, and each still voted afterwards; a run that wakes before its first mark we only read, and found safe. With the run folder's file system full, a restarted node now deletes its mark and cannot start. That is [mended](a-full-run-folder-stopped-a-start.md).
