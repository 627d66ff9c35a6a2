# A stranger who answered pings kept every watcher's place

**Fixed for one address.** On a full node, whoever has over half of the places for WebSockets gives up the newest for anybody else.

**Found by** the work on the fix for [silent watchers](silent-watchers-kept-their-places.md), which left it. Newcomers got 429 for as long as the stranger liked.

**Cause.** Places went to whoever came first.

**Fix.** `Tenants` counts places by the connection's address, and by that with the last name in `X-Forwarded-For`. The first cannot be forged, and the second tells a proxy's clients apart.

**What we rejected.** A limit for each address would refuse a crowd that comes through one proxy. Equal shares would let a stranger with many addresses push nearly all of that crowd out.

**Cost.** When one proxy has filled a node and another sends it clients, up to half of the first one's WebSockets are closed with 1013. A stranger with two addresses can still have half from each.

**Tests.** `WatchersTest.oneStrangerWhoAnswersPingsCannotKeepEveryPlace`, whose newcomer now has an address of its own, and `TenantsTest`.
