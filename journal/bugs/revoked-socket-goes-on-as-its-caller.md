# A socket went on as its first caller

**Found by** an independent test of the guards. A revoked token now meant "visitor", and its sockets went on writing as the member.

**Cause.** A later check asked only whether anybody was admitted.

**Fix.** It must give the caller that the socket has (`WatchRequest.isUpheldBy`). A watch has no caller, and lasts while a new one would be admitted.

**Cost.** An authenticator that makes up a new name at each call loses its sockets each minute.

**Test.** `ReauthenticationTest#aSocketEndsOnceItsTokenMeansAnotherCaller`.
