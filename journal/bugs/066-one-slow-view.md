# One slow view froze a feed

**Fixed.** A relay waits at most two seconds after it has fetched a view.

**How it showed.** Making a view took 2.5 s, once. Watchers then froze beside an idle, healthy owner, and new ones got no answer.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**The cause.** The owner told each relay to wait four times as long as the view had taken, after all who were told before it. A relay that waits does not probe, so its lease of five seconds lapsed.

**The fix.** `ViewBudget` caps the wait, and books no further ahead. A probe that only renews the lease would have kept the pushes coming, but left an outdated copy and its joiners waiting as long as before.

**The test.** `StaleCopiesTest.aViewThatWasSlowOnceHoldsUpNeitherWatchersNorJoiners`.

**The cost.** The bound of 125 MB a second on all fetches now holds only up to 250 relays with a view of a megabyte. A view that is always slow, and keeps changing without a publish,
can take as much of its object's time as probes may, which is half while others wait.

**Review.** The outside script passes, and reading found no other wait that outlasts the lease.

A second review took the fix out, and saw its test fail.
