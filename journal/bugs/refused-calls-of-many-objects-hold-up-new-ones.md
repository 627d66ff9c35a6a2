# The refused calls of thousands of objects held up new calls

**Found by** an independent test of outside calls.

**How it showed.** A provider kept refusing one charge of each of 8,000 shows on a node. Twenty other shows' charges had no first attempt for over a minute, and all their holds expired.

**Cause.** Objects that are woken for a repeat may use their outlet's reserve, so repeats filled all of it. A new call found no room, and its object joined the end of their line, which moved at 50 a second.

**Fix.** All backlogs together leave a quarter of an `Outlet` to new calls.

**Cost.** A quarter fewer objects can have repeats in memory at once.

**What is left.** A call that has failed once still waits its turn among all the refused ones.

**Test.** `RefusedCrowdTest`.
