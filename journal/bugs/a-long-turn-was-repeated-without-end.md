# A long turn was repeated without end while other code kept being stopped

**Fixed.**

**How it showed.** A stranger's tokens had the authenticator stopped about every two seconds. At 965d927b, on three real nodes, none of five timers of four seconds had ended after 40 s and 24 reloads.

**Found by** reading, as [reloading](../reloading-after-a-stop.md) was designed.

**Cause.** A turn whose load is replaced is undone, and its repeat ran in the load that the next stop replaces.

**Fix.** A turn that has been overtaken twice runs in one further load, which only such turns share, and which the last of them closes (`SideLoad`).
Each has already run to its end twice, so it is unlikely to be stopped there. If one is, that load is retired and the others repeat. A changed secret or a full heap retires it too.
The same five timers now each ended once, beside 21 reloads and with one further load.

**Not chosen.** Making stops wait for the turn would let paused hoarders add up to the heap. A load for each such turn would have no bound.

**Cost.** Memory for one more `define`, which runs on the turn's thread. Closing that load evicts idle objects, as a reload does. A leak that refills the heap faster than a turn ends still has it repeated.

**Tests.** `ReloadTest.aTurnThatOutlastsEachLoadEndsAllTheSame`, and `ReloaderTest.longTurnsShareALoadThatOtherStopsLeaveAloneAndTheLastClosesIt` with the two after it.

**Still open for the longest requests.** [A long one's deadline ends first](long-turns-beside-stopped-code.md). The same test once killed a node with a `define` of 70 MB in a heap of 384 MB, as it did before this fix.
