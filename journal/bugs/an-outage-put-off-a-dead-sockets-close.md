# An outage put off a dead socket's close

**Fixed** if the outage is over within 15 s and keeps its owner, and from format 7 on if the socket's node has restarted. The rest is open.

**How it showed.** In independent tests, closes came 26 to 29 s after a socket's node died while two of four nodes were down, and once after 21.3 s while another was cut off. 20 s were promised.

**Cause,** by reading and by a story; those runs were not repeated. Time without a majority counts as no silence, so all 13 s were counted after the outage.

**Fix.** A session's row names its node's run. An owner pings the node of a silent session, and ends the session as soon as it hears a later run.
It also ends a session that it has not heard for 18.75 s by the clock, if it could hear for the last two of them.

**A wrong guess.** We had argued that no close may come sooner, since a node that was paused only as an outage ended sounds the same as a dead one, and has ten seconds.
But that node has had no receipt since the outage began, and closes its sockets itself after 20 s. Waiting longer saved nothing.

**Why the rest stays.** In an outage of over 20 s no turn can be saved, so no design keeps the bound there. One that ends just before leaves living nodes no time to be heard.
A new owner does not know when a session was last heard, since an idle session costs no write. If it has itself restarted, it cannot tell an outage of 12 s from one of 1 s, after which a paused node must get its ten seconds.

**Cost.** About ten bytes in a session's row, and up to five pings a second to a silent node. A node that is unheard for an outage and then a fault of its own loses its sockets up to 1.25 s sooner.

**Tests.** In `SocketStoriesTest`, `anOutageDoesNotPutOffTheCloseOfASocketWhoseNodeHasRestarted` and `aShortOutageDoesNotPutOffTheCloseOfASocketWhoseNodeStaysAway`.
For the other direction, `aNodeThatHasRestartedMayStillBeCutOffForNineSeconds` and `aNodeMayBeCutOffForNineSecondsAsAnOutageOfEightEnds`. `norDoesOneThatEndsWithAnotherOwner` is expected to fail.
