# Long turns are still held up beside code that is stopped

**Open.** An independent test of the fixes of containment found both, on real nodes.

**Long timers.** Beside 36 timers that spin, 64 of 140 correct timers of 30 s had ended after 97 s, and in a second run none after 67 s. At 01fc2879 all had ended after 36 s.
Beyond 128, a timer borrows a place with a deadline (7e74d4db). Giving up a correct borrower reloads the application, which undoes the timers that hold the other places.
We kept that change: without it, spinning timers shut their handler for good.

**Long requests.** A request of 5 s got only 503 for 50 s while reloads kept coming. A turn gets a load of its own at its third attempt, and a request's deadline ends before that.

No fix has been tried for either. [A script](../../faults/outside/open/slow/long-timers-are-undone-beside-spinners.py) shows the first. The second has no test.
