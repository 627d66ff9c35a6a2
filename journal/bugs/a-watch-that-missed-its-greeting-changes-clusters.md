# A TypeScript watch that missed its greeting follows a restored cluster, and its version goes back

**Fixed.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** Six clients in Chromium began to watch through the shipped nginx settings, while one node of three was paused. All reached version 10, and the node woke.
The cluster was later restored from a backup of version 1. Five watches stayed away from it, as promised. One was shown version 1 after version 10, with no word.

**Promise.** P94: each connection begins with a view at least as new as all before. P230: clients of the old cluster get `wrong_cluster`.

**Cause.** A watch sends its greeting beside its WebSocket, once (`#learnCluster`). nginx gave the greeting to the paused node, and the WebSocket to a sound one. The greeting is not sent again while that connection lasts, so the next connection names no cluster.

**Likely siblings,** only read. The greeting is shared, but ends with the first watch's own signal, so stopping that watch leaves the others without it.
Both clients take a proxy's passing 404 to the greeting as final, though [a balancer with no backend gives that](a-proxys-404-ended-a-watch.md). The TypeScript client then never learns its cluster, and can also send changes to another.

**The fix that its finder proposed.** Repeat the greeting, with back-off, while any watch runs and the cluster is not known. Greet again once a node has answered at an address whose greeting only a proxy had answered.

**Script.** [a-watch-that-missed-its-greeting-changes-clusters.py](../../faults/outside/mended/a-watch-that-missed-its-greeting-changes-clusters.py). It failed twice of two, and its control passed.

## The fix

Each message and heartbeat of any watch greets again, with a back-off, until the cluster is known. That ends the first sibling too. The client's test fails without it, and the script passes.

**Cost.** A page whose `fetch` can never reach that origin tries again every few seconds.

**Left.** A proxy's 404 to the greeting is still final, since it cannot be told from a proxy that never passes that path on. That was only read.
