# An ended session got a stream, so its sockets skipped messages

**Fixed.** An ended session gets no new stream, and loses the one that it has.

**How it showed.** Found by the outside check of the newer features, nine times in one run. A node was paused for 12 to 15 s: long enough for the owner to end its session, but not for the node to give up.
On waking, a socket heard line 22,436, then lines 23,821 to 23,884, and only then its close. A client that resumes from the last number that it saw would have lost the gap for good.

**Cause.** The owner began a stream for whoever asked. For an ended session it only left out what had been missed. Broadcasts then reached the node before the receipt that said "ended".
The simulator's storms seldom keep one node away for that long.

**Fix.** Besides the rule above, a stream for a session that is not stored now begins by saying so. That covers a late batch from before the session's birth, which was found on paper and has no test.

**Tests.** Two stories in `ForumStoriesTest` failed first: one with the gap, and one in which a node that could hear but not speak went on getting broadcasts after its sockets' closes. `ForumAudit` now refuses that too.
