# A revoked socket got no close code

**Found by** an independent test of the clients and proxies. Two-way sockets were cut, so their clients saw 1006.

**Cause.** `Rechecker` knew how to close only a watcher.

**Fix.** Both kinds of handler are `Revocable`.

**Cost.** None.

**Test.** `SocketConnectionTest#aRevokedSocketIsToldWhy`.
