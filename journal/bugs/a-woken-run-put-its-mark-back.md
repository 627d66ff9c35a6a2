# A run that woke from a pause put its mark back, and an old disk was trusted

A follower hung and was paused. An operator started it again on a copy of its volume, on the same machine, and it confirmed three more writes before it and the owner died. The first process then woke, and the node was next started on an older snapshot. That disk was trusted, and the three writes were lost.

**Found by** a tester of [the fix that caused it](a-kill-while-starting-cost-the-vote.md), on real processes. No released build had it.

**Cause.** `StartNote` takes a mark of an earlier run as proof that the later run never answered a peer. But all runs of a disk mapped one file, so the earlier run could write its mark over the later one's.

**Fix.** A run deletes the file and makes a new one before its first mark. An earlier run can then write only to a file that nobody will find.

**Test.** `MappedMarkFileTest.aSupersededRunThatWakesCannotPutItsMarkBack` fails without the fix, and the tester's case now loses nothing.

**Cost.** A kill between the deletion and the first mark, which are a few system calls apart, costs what a reboot does.

**Not chosen.** A lock on the file says nothing once its holder has died, and a second run that had started beside it would hold none.
