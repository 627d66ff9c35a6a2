# A donor kept the room of a transfer to a dead run

**Found by** running the stories under other salts. `SeedingStoriesTest.transfersThatAreCutShortOverAndOverLeaveNoRoomTaken` failed under 7, 7302 and 7303.

**How it showed.** A node lost its disk again in the middle of its refill. All of its 16 snapshots then began, and no part of any was read for 20 s.

**Cause.** An owner ends its transfer when the receiver restarts, but a donor waited for the grace. Its unconfirmed parts meanwhile held all of that receiver's `RepairRoom`.

**Fix.** A new run of a node ends the transfers that donors have to it.

**Cost.** None that we know of: the new run could not have used them.

**Test.** That story, unchanged.
