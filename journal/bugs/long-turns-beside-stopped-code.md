# Long turns were held up beside code that is stopped

**Fixed, but for requests of over five seconds.** An independent test of the fixes of containment found both, on real nodes.

**Long timers.** Beside 36 timers that spin, 64 of 140 correct timers of 30 s had ended after 97 s, and in a second run none after 67 s. At 01fc2879 all had ended after 36 s.
Beyond 128, a timer borrows a place with a deadline (7e74d4db). Giving up a correct borrower reloads the application, which undoes the timers that hold the other places.
We kept that change: without it, spinning timers shut their handler for good.

**Long requests.** A request of 5 s got only 503 for 50 s while reloads kept coming. A turn gets a load of its own at its third attempt, and a request's deadline ends before that.

**Fix.** A borrower runs in the further load (`SideLoad`), so its stop replaces only that. A turn that a reload has cost over a second goes there at its second attempt.
That load now stays for up to two seconds after its last turn, or each quick borrower would pay for a `define`.

**Cost.** A borrower's stop undoes the long turns that share that load. While quick timers borrow, there is a `define` every two seconds, and its end evicts idle objects.

**What is left.** A request whose two attempts take over ten seconds gets 503, and its repeat under the same key finds the answer. A read of that length gets only 503.
To start it aside, the node would have to know beforehand that it is long. `ReloadTest.soIsOneOfEight` is expected to fail.

**Tests.** [The script](../../faults/outside/mended/long-timers-are-undone-beside-spinners.py), `UncontainedTest.aFurtherSpinnerIsGivenUpOnceAndThenWaitsWhileQuickTimersGoOn` and `ReloadTest.aRequestOfFourSecondsIsAnsweredThoughAReloadComesInEachAttempt`.
