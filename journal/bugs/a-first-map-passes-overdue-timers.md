# A watcher's first map passed overdue timers

**Fixed.** Just after an outage, or a jump of the owner's clock, a watcher's first map could show the seats of a hold as held when the hold was over a second late
and in no doubt. A read sent at the same moment waited for the expiry (A3).

**Found by** the simulator's judge of late holds, which at first counted a first map as a request. It failed 3 of 5,000 seeds, and in each the map was one version short of the expiry. The judge was then changed to leave first maps out.

**Cause.** A relay gets its map with a probe, and [probes skip the waiting room](002-overdue-holds.md) and [the mailbox's queue](../folding-changes.md).

**Fix.** A probe still waits for nothing, but its answer says for how long timers have been holding requests back. The relay admits only those who joined before that, and asks again for the others every 100 ms (`Joiners`).
The simulator's judge, `holdfast check` and the outside check count a first map as a read.

| also weighed | why not |
|---|---|
| Have a joiner's probe wait in line | A relay has one probe under way for a feed, so its watchers would lose their repairs in an overload. |
| Say only whether a timer is late | An object whose timers stay a second behind answers reads, and would never admit a watcher. |

**Cost.** One more number in the answer, in link version 11. It comes last, so 0.1.0 ignores it. A joiner that timers keep waiting for 5 s gets 429.

**Tests.** `PaceStoriesTest.aWatchersFirstMapAfterAnOutageShowsNoOverdueHold` and two of `LateTimersTest` fail without the fix.
