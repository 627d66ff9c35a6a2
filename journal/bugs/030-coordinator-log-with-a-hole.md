# A coordinator member with a hole in its log called its disk current

**Fixed.** A copy whose log lacks transactions in the middle counts as damaged. The member is filled by the others, and a lone one refuses to start.

**How it showed.** An earlier file of one member's log was cut short. Its last file still reached the mark, so it voted, and answered a fresh read with an old record.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** ZooKeeper takes the end of any file for a torn write and goes on with the next. It notices that its digests differ, but only logs that.

**Fix.** `Replay` refuses a copy if a digest differs, or if the transactions' numbers skip. Numbers cannot show that the end of an epoch is missing, and digests are not compared
while a snapshot is being caught up with, so it uses both. Nothing reads the log from before the last snapshot, so a member that is far behind is now sent a snapshot and never those files.

**Test.** `EnsembleMemberTest.aLogWithAHoleIsDamagedThoughItEndsWhereItShould`. No test covers the choice of a snapshot.

**Cost.** A member that has missed more than the leader keeps in memory gets all the data, which is small. A lone member with such a log needs a rebuild.

**Review.** The case was run again, and held. A false alarm would keep a lone member from starting, so we looked for one: 158 copies of a member's folder, taken at random moments
under transactions of several steps and closing sessions, with a snapshot every few hundred, all passed for sound.
A second review saw the test fail without the fix.
