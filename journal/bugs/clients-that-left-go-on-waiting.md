# Clients that had left went on waiting

**Found by** an independent test of calls and deferred replies. One client that kept hanging up at once filled every node's connections for up to 30 minutes.

**Cause.** A close within 250 ms was taken for a half close, and ignored for good. A close while the authenticator ran was missed altogether.

**Fix.** Such a request is cancelled after a request's usual 10 s, and an exchange remembers a close that came before it was served. Cancelling at once would drop the writes of clients that send and close.

**Cost.** A client that closes its half waits at most 10 s for a deferred reply, and then gets 503 `pending`.

**Test.** `GatewayTest#aClientThatClosedAtOnceIsAnsweredButNotKeptWaitingForEver`.
