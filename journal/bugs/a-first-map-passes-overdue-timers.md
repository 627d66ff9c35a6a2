# A watcher's first map passes overdue timers

**Open.** Just after an outage, or a jump of the owner's clock, a watcher's first map can show the seats of a hold as held when the hold is over a second late
and in no doubt. A read sent at the same moment waits for the expiry (A3). The map is true at its version and as new as anything that anyone had seen, and the expiry follows as a change.

**How it was found.** The simulator's judge of late holds at first counted a first map as a request. It failed 3 of 5,000 seeds, and in each the map was one version short of the expiry.
Two followed a forward jump of the clock, and one a loss of the majority. The judge now leaves first maps out, as the three judges of real clusters do.

**Cause.** A relay gets its map with a probe, and [probes skip the waiting room](002-overdue-holds.md) and [the mailbox's queue](../folding-changes.md).

**Why it stays.** A relay has one probe under way for a feed. If that waited in line with the requests, the watchers who are already connected would lose their repairs
in just the overload that urgent probes were made for. A fix needs a line of its own for the probes that admit a watcher. It has not been tried.

**Test.** `PaceStoriesTest.aWatchersFirstMapAfterAnOutageShowsNoOverdueHold` is expected to fail.
