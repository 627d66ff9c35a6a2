# A stranger who answered pings kept every watcher's place

**Fixed.** The older half of the WebSockets keep their places. On a full node, the newer half is shared out among addresses.

**Found by** the work on the fix for [silent watchers](silent-watchers-kept-their-places.md), which left it. Newcomers got 429 for as long as the stranger liked.

**Cause.** Places went to whoever came first.

**Fix.** `Tenants` counts places by the connection's address, and by that with the last name in `X-Forwarded-For`. The first cannot be forged, and the second tells a proxy's clients apart.

**What we rejected.** A limit for each address would refuse a crowd that comes through one proxy. Equal shares would let a stranger with many addresses push nearly all of that crowd out.

**Cost.** When one proxy has filled a node and another sends it clients, up to half of the first one's WebSockets are closed with 1013.

**Several addresses.** At first only a holder of over half made way, so two addresses could keep all. Now the largest holder makes way for one that has less than half as many, but only from the newer half.
So a stranger keeps at most the older half and a share of the rest for each address. An address with three connections can lose one to a newcomer.

**Tests.** `WatchersTest.oneStrangerWhoAnswersPingsCannotKeepEveryPlace`, whose newcomer now has an address of its own, and `TenantsTest`.
