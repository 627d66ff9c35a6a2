# Each takeover put off a dead socket's close

**Fixed** from format 7 on. A session's silence is stored, and a new owner counts on from it.

**How it showed.** An independent record of clients' requests had closes that were handled 26 to 39 s after their node's death, where 20 are promised. The object had changed hands meanwhile.

**Cause.** Each ownership counted a session's silence from zero.

**Fix.** From its fourth second, the `Silence` of a session that has sockets goes into its row each second. The turn that answers its next batch clears that. With three takeovers, the case's close now came after 14.7 s.
A stored wall time would also count outages, for which the node is not to blame. The entry node's run would not tell of one that lost power and stayed off.

**Cost.** Up to ten small writes for each session of a node that is dead or paused, and as many reads for one that ends in the usual way. Time without an owner still does not count, and each owner allows two seconds for being found.

**Tests.** `SocketStoriesTest.aTakeoverDoesNotPutOffTheCloseOfADeadNodesSocket`, and for the other direction `aSilenceThatWasBrokenIsNotInherited`.
