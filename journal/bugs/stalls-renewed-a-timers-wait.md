# Short stalls began a timer's wait again and again

**Ended by [one rule for calls in doubt, and an outbox for each kind of call](../calls-in-doubt.md).** The rest of this entry describes the mechanism and the tests that those replaced.

**Mended.** A timer's 800 ms are now counted in the time for which its node has run.

**How it showed.** An owner stood still for 350 ms in each second, which is too short for it to be replaced. One hold, whose charge had no answer, expired 31 s late, and its show refused every request meanwhile.

**Found by** a tester of the core, on real processes at fd075b4.

**Cause.** Each stall put the calls that were under way in doubt for another 800 ms, for all of their object's timers. `LastChances` did the same, with no bound.

**Fix.** `Stalls` keeps the time that the node has lost lately. A stall pauses the wait of a timer that is already due, and gives a whole wait only to those that come due in it.
Each stall counts as 50 ms of running, so even a node that does nothing but stall fires its timers in the end.

**Tests.** `StallsTest`. All failed without the fix but `butNoneOfThemUsesItUp`, which keeps the old protection.

**Cost.** An attempt that is made after a stall, and waits for a connection, no longer lengthens the wait of a call that is in doubt only for that stall.

**A tester's reading found a slip in the fix.** A wait that began between waking and the next tick got the whole stall added. It now gets 800 ms at most (`aWaitThatBeginsAsTheNodeWakesIsNotLengthenedByTheStall`).

**A tester's attack, at 8f615c05.** The tester only read the last change, and saw no flaw; the promise checks, with their pauses, had no expiry over 891 ms late.
