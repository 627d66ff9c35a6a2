# Short outages and pauses closed sockets

**Fixed.** Silence counts only while the owner could have heard, and a node has its full ten seconds.

**How it showed.** In an independent record of clients' requests, an owner that was cut off for 12 s closed the sockets of unhurt nodes on its return. In an independent test of clients and sockets, a pause of 8 s closed half of a node's.

**Cause.** The owner counted ten ticks from the last heartbeat, also while it had no majority. That heartbeat could be two seconds old as a pause began.

**Fix.** A second counts only after a majority has confirmed a round since the last, and not during a handover. A session ends after 13.

**Cost.** A round each second for a shard with sessions. A dead node's closes come three seconds later.

**What stays.** An owner cannot tell a paused node from a dead one, whose closes are promised within 20 s. A node cannot tell an object with no majority from one that answers elsewhere, where its clients should go. So both exceptions in the guide remain.

**Tests.** `SocketStoriesTest.anOwnerThatWasCutOffDoesNotBlameItsSessionsForTheSilence` and `aNodeMayBeCutOffForNineSecondsJustBeforeAHeartbeat`.
