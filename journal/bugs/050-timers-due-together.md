# Timers that came due together killed every owner

**Mended.** Timers and answers wait in their mailbox while the log or the gates have no room.

**How it showed.** Eight objects each had 256 timers that saved a megabyte. All three nodes ran out of heap.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** Room was checked when a timer was delivered, 256 at a time, and before each turn only for arrivals.

**The fix.** `TurnRunner` leaves when something is owed and there is no room, and refuses the arrivals as before. `Resident` sends it back at the next release or tick that finds room.

**The test.** `ManyTimersTest.dueTimersWaitForRoomInTheLog`. **The cost:** none while there is room.

**Review.** Both outside cases passed. The code was read for a turn that is owed and runs without room, and none was found. No new test was tried against it.

**A second review** gave 500 answers to an object whose log had no room. None ran until there was room, and then all did.
