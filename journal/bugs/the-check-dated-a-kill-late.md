# The check blamed a node that was cut off for closing its watchers

**Fixed, in the check.** A node's silence now counts from the signal that struck it, and no longer from when the check saw the process gone.

**How it showed.** Found by a tester of the core promises, with `holdfast check --seed 8150201` on a machine with three times more load than cores. The check killed three of five nodes.
Two seconds later a survivor closed its watchers, and the check reported `WATCHERS`. The node was right: one that hears fewer than half of its peers must send its watchers away.

**The cause.** The judge excuses such a drop once most nodes have been silent for 1.25 s. But a silence was dated from the moment when all the killed processes had been reaped. If that took over 0.8 s, the silence looked too short.
That run's record was not kept, but in its report the kill and the restart took 2.4 s with no wait between them. A failure of `UnderLoadIT` showed the same, with a silence dated a second after its signal.

**The fix.** The judge and its limits are unchanged. A silence begins when the process could last be heard (`Member.silencedAt`): at SIGKILL or SIGSTOP, or after SIGTERM at the last answer of its admin port.
That also counts the time in which a killed node's disk is emptied or put back, and the pause in which a disk is copied, which were left out. A node that closes a watcher sooner, or with half of the nodes in hearing, still fails the check.

**The tests.** `MemberTest.aKillIsDatedByItsSignalHoweverLateTheExitShows`, and `EffectsTest.aKillOfThreeOfFiveExcusesADropTwoSecondsLaterUnlessItIsDatedLate`, which has the times of that run.
`SilencesTest` covers SIGTERM and the copying of a disk.

**The cost.** The check asks a node's admin port twenty times a second while that node stops.

**A tester's attack on the latest fix.** We read the change, and the judge is as strict, except that a pause is dated some milliseconds before the node stops.

**Without the fix.** With a kill and a SIGTERM dated by the exit, and the copy's pause left out, the test in `MemberTest` and both of `SilencesTest` failed. The one in `EffectsTest` passes either way: it is of the judge, which did not change.
