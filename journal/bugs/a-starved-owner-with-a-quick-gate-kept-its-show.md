# A starved owner with a quick gate kept its show

**Found by** a reviewer who read `StealWatch`.

**Cause.** An owner left only if its gate's median wait was 50 ms. A show whose one thread is short of CPU has its crowd in the mailbox, and its gate is quick. Nor did anything notice CPU that other processes took.

**Fix.** An owner times how long all that it has in hand takes to be answered (`Backlog`). At 100 ms it [leaves for a clearly better voter](../the-best-host.md), whatever made it slow.

**What failed.** Our first plan was to call the node starved whenever it had a crowd. Among hosts that all lose a third, only the owner has a crowd, so the show would have gone round.

**Cost.** Among hosts that starve only whoever owns the show, it tries each voter once in 160 s.

**Test.** The seeds of `BestHostStoriesTest` that starve the owner, and `amongHostsThatAreAllStarvedTheShowStays`.
