# On exhausted disks, an object with work due answers no read

**Open.** Found by an independent test of the core, on real nodes. It is a cost of [holding timers back](timers-filled-a-short-disk.md), before which the nodes stopped instead.

**How it showed.** Another program left 50 MB on each disk. A show with an answer, a retry or a timer due gave 503 to reads and new watchers until there was room. Other shows were read, and nothing was lost.

**The cause.** That work cannot be saved, and reads wait behind it.

**Why it stays.** A read that passed an overdue timer would show a seat as held after its time, and we prefer a refusal to that. For a timer that adds to the store, no fix is possible. A read must show the timer's turn (A3), may show only what a majority has saved (G2), and the disks have no room to save it. A reserve for such turns would only put that off, since timers can set timers.
Letting reads pass only answers and messages was not tried. `status` now says that these reads wait.

**The test.** `ShortOfDiskTest.anObjectIsReadThoughItsTimerWaitsForRoom` is expected to fail.
