# Exhausted disks hide deferred replies

**Open.** Nothing is lost, and a repeat gets the answer once there is room.

**Found by** an independent test of clocks, links and disks, at 2d95dd09.

**How it showed.** Every disk had 50 MB left, nothing was due, and the object answered reads. A client that waited for a deferred reply got 503 after ten seconds. So did a read that joined a reply which had been given earlier.
That happened twice. With 200 MB left, which also has writes refused, both got their answers.

**Cause,** by reading. An `AwaitEvent` counts as a write, since it may settle a reply that is overdue. So each poll is refused, and `ReplyWaiters` gives up.

**A fix to try.** Admit it as a read, and put off only the settling.

**Test.** `faults/outside/open/slow/exhausted-disks-hide-deferred-replies.py`.
