# A stream that was always lost was replayed without end

**Fixed.** It was found by reading, and no real link is known to lose frames so.

**How it showed.** In a story that drops every frame of a stream but no receipt, the owner sent 15,346 frames in 21 s. The socket heard nothing, and stayed open.

**Cause.** A receipt that showed a gap counted as word from the object, and had a new stream asked for at once.

**Fix.** A receipt that names only lost frames counts as none. So the session backs off, and after 20 s its sockets get 1013.

**Cost.** After a gap, the new stream may be asked for 10 ms later.

**Tests.** `SocketStoriesTest.aSessionWhoseStreamsAreAllLostAsksSeldomAndThenSendsItsSocketsAway`, and for the other direction `aSessionOutlastsTheLossOfAllItsStreamsForTenSeconds`.
