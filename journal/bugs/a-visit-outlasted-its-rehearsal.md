# A visit outlasted its rehearsal, and left the node cold

**Fixed. Found** at 60317689 in the logs of a full sale through a kill of all five nodes.

**How it showed.** One restarted node stood for ten seconds after its rehearsal's first act, logged "a turn or a visit has not ended", reloaded the application, and opened its port having rehearsed 132 requests. Such a node may be the next owner of a hot show.

**Cause,** by reading, since the log has no stack. A visit waited for its answer until its throw-away node closed the connection. A node that halts while it hands a new connection to another thread never closes that one. In a real node the process's end does it.

**Fix.** The crowd hangs up on its visits once the nodes have halted. So only the application's own code can still hold a visit up. It costs nothing outside a rehearsal.

**Test.** `CrowdTest`. The sale showed it on one node of five, and was not repeated until it showed again.
