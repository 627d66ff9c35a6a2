# When an answer's handler threw, later timers passed earlier ones

An object had 1,500 timers due a millisecond apart, and the handler of one of its answers threw once. 274 later timers then fired before 256 earlier ones, which might have cancelled them.

**Found by** a tester of the fixes, on real processes at 01ba303.

**Cause.** Timers in the mailbox go back to their lane while an answer must go first, and they joined it behind the later ones.

**Fix.** Any timer that goes back blocks its lane, which [then starts again in order](a-waiting-timer-did-not-look-late.md).

**Test.** `ManyTimersTest.timersThatAnAnswerSendsBackKeepTheirOrder` fails without the fix, and the first case now holds.

**Cost.** The lane waits until all that it had in the mailbox are back.

**A tester's attack on the latest fix.** The tester only reran the outside case, in which all 1,500 timers fired in order.

**It came back when the node's windows were full.** A tester of the calls found that on real processes at fd075b4. The lane's bound had shrunk, so the timers that came back were spilled to disk, and later ones in memory fired first.
A timer that comes back now needs no room. `ManyTimersTest.alsoIfTheNodesWindowsHaveFilledMeanwhile` failed without that, and the tester's case now holds.

**A tester's attack, at 8d07ee8.** The tester read it and reran the case with full windows once, and all 700 timers fired in order.
