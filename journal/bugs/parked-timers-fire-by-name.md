# After a resume, parked timers fired in the order of their names

**Mended.** They fire in the order in which they were due.

**How it showed.** Found by a tester of the operator's commands. A timer `renew`, due after 3 s, cancels `evict`, due after 6 s. The object was suspended across both. After the resume `evict` fired, and then `renew`.

**The cause.** `Replay` walked the notices by key, and a notice's key is its event's name.

**The fix.** Before it tries any timer, a replay writes a row for each under its due time, 1,024 in a turn, and then walks those rows (`TimerOrder`). A row goes in the turn that tries its timer.
One that an interrupted replay has left is checked against its timer, and deleted if that has changed.

**What was rejected.** Sorting in memory has no bound, as a show may park hundreds of thousands. Putting the due time into the notice's key would need a second way to read old data, and `--drop` finds a notice by its name.

**The tests** are `parkedTimersFireInTheOrderInWhichTheyWereDue` (2,500 timers, also through takeovers and further suspensions), `aParkedTimerThatAnEarlierOneCancelsNeverFires`
and `aTimerThatThrowsAgainIsTriedOnceAndHoldsUpNoLaterOne`, in `ParkedReplayTest`.

**The cost.** A replay writes and deletes one more row for each timer, and its requests wait for one more sync for each 1,024 timers. The rows are a new part of an object's keys (`Layout.Part.TIMER_ORDER`).
They last only as long as a replay, and no earlier build reads them, so the stored format keeps its number.

**A tester's attack on the latest fix.** We suspended an object while its 3,000 timers were coming due, and resumed it, once with its owner killed during the replay. Each fired once, in order.
