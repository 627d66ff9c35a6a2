# On a small host, a local cluster needed a minute to recover from a restart

**Found by** `UnderLoadIT`, in whole runs of the tests at 043ff0b5 and 55b194d8. We overlooked the first, since another test had failed before it.

**How it showed.** Two of three nodes were killed and started again, on two cores. The hot show did not answer after 60 s.
Five runs that had passed had waited 36 to 56 s. `NotebooksIT`, on four cores, had waited 27 to 64 s in six. So the tests had long been passing by a thin margin.

**The cause.** `holdfast cluster` gave its nodes the flags of a large host, whatever the host. A start then cost 13.7 s of CPU, of which the second compiler took 4.8, and touching the heap over one.
The starting node had a sixth of two cores, since the others' second compilers were busy too. They took a quarter to a third of all CPU until the run ended. In the failed run a start took 43 s.

**The fix.** With fewer than eight cores, all processes of a local cluster use only the first compiler, and touch no heap ahead of its use. [Other options](../a-cold-cluster-on-two-cores.md#the-first-compiler-everywhere) gained less.

**The test.** `UnderLoadIT` is unchanged, and has its two cores. Its longest wait went from 63.8 s to 21.6, and that of `NotebooksIT` to 8.6, in one run each. `RecipesTest` pins the rule.

**The cost.** After 30 s of warming on four cores, 8,000 holds a second took 2.56 cores and had a p99 of 21.6 ms, against 2.38 and 15.0, in one run each.
The tests' real clusters no longer run the second compiler, whose reordering could show a data race. Tests within one process do, and so do `holdfast check` and `bench` on eight cores or more. `holdfast node` is unchanged.
