# An outage put off a dead socket's close

**Fixed** from format 7 on, if the socket's node has restarted. If it stays away, the bound cannot be kept.

**How it showed.** In independent tests, closes came 26 to 29 s after a socket's node died while two of four nodes were down, and once after 21.3 s while another was cut off. 20 s were promised.

**Cause,** by reading and by a story; those runs were not repeated. Time without a majority counts as no silence, so all 13 s were counted after the outage.

**Fix.** A session's row names its node's run. An owner pings the node of a silent session, and ends the session as soon as it hears a later run.

**Why the rest must stay.** Take an outage of 12 s, and a node that is silent from its start. It may have died then, or have been paused only as the outage ended. The owner hears the same in both cases.
A paused node keeps its sockets for ten seconds, so no close may come before 22 s. And in an outage of over 20 s no turn runs at all. `Sockets` and the guide now say that such time does not count.

**Cost.** About ten bytes in a session's row, and up to five pings a second to a silent node.

**Tests.** `SocketStoriesTest.anOutageDoesNotPutOffTheCloseOfASocketWhoseNodeHasRestarted`, and for the other direction `aNodeThatHasRestartedMayStillBeCutOffForNineSeconds`.
