# Timers waited for a slow newcomer's install

**Fixed.** While a shard's writes wait for a replica, its timers, its calls and its reads go on. Before, its timers could be 32 s late. Nothing was lost.

**How it showed.** Found by a tester of the fix of [054](054-snapshot-starts-over.md), by reading, and then shown in the simulator.

**The cause.** Once writes yield to a newcomer, the shard may write only a window during the install (`Pacer`). Requests used that up, and every turn waited for the same room.
So it was when pinned entries had filled the node's memory.

**The fix.** There are two limits (`Copies`). Requests that may write, messages and a restore stop at the old one. All other turns may overdraw it by a reserve, which is a quarter of what the shard may hold unfolded, or 16 MB on a large heap.
Calls' answers share the reserve with timers, so a charge is still made, and its approval handled, before its hold expires. New writes wait until the overdraft has been made good, so the newcomer is filled all the same.

**The tests.** `SeedingStoriesTest.norDoTimersWaitForOneThatIsStillInstalling` failed before the fix. `CopiesTest.whatIsOwedMayOverdrawThatRoomByAReserve` and the three after it check the bounds.
Those four were later run against five mutations of `Copies.hasRoom`. With no reserve, as before the fix, the first three fail. The fourth forbids a reserve, so it fails instead when one is given for what the store has yet to take.
Loosening the bound of the shard, of the node or of the pace fails the test of that bound. None needed strengthening.

**The cost.** A node may hold four reserves more in memory, which is a quarter of its share for unfolded entries. A shard whose timers and answers alone write more than the reserve during one wait is overloaded, and they then wait as before.
Without that bound they could fill the heap, or keep the newcomer from ever being filled.

**A tester's attack, at 2324d62.** The tester could not stage a slow newcomer in the time, since no snapshot began in its one try. The tester tested the reserve behind a paced voter instead: with small timers, reads and timers went on for the few seconds of pacing that the tester saw, but timers that write as much as the requests did used the reserve up, and were then 17 to 22 s late while reads were refused.
