# A watch that missed its greeting follows a restored cluster, and its version goes back

**Fixed** in both clients, but for the case at the end. An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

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

## The Java client, and a proxy's own answer

**Found by** a review of that fix. The Java watch also greeted once for each connection. With `onlyTheseNodes()` it has no map to learn its cluster from.
[On real nodes](../../faults/outside/mended/a-java-watch-that-missed-its-greeting-changes-clusters.py) behind nginx, four watches of four were shown version 1 after version 10, and none with the fix.
Two earlier forms of that script showed nothing. Their clients did not keep step with nginx's turns, and a watch that connects again also greets again.

**Fix.** Each sign of life on a Java watch greets again, at most every two seconds for an address, until the cluster is known.

In both clients, a proxy's own 404, 401 or page is no longer final. Such a greeting is sent again before the next attempt, or with a watch's next message.
What tells a proxy that never passes the path on from one that had no backend is that nodes answer beside it. So its answer is believed once a node was heard there between four greetings, and no outage is long enough to pass for that.

**Cost.** Three more greetings behind a proxy that keeps them back. While a proxy answers everything itself, a new client's attempts each take two requests.

**Tests.** `GreetingsTest.norIfAProxyAnsweredTheFirstGreetingsItself`, `HoldfastTest.aWatchWhoseGreetingAProxyAnsweredLearnsItsClusterBeforeItsNextConnection`, and two in `holdfast.test.js`. The proxy's own answer was only scripted.

## What is left

A watch follows a restored cluster if no greeting, and no map, had reached the old one before that ended. One test in `holdfast.test.js` is expected to fail.

No client can mend that alone. A WebSocket shows it no headers, and a feed's messages are the application's, so two clusters' connections look the same.
Waiting for a greeting would end the watches that work today where only WebSockets get through. Nodes would have to name their cluster within the socket, to clients that ask for it. That is not built.
