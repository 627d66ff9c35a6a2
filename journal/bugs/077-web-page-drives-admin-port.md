# A web page drove the admin port

**Fixed.** An admin port that has no token refuses a foreign `Origin` or `Host`.

**How it showed.** Without `--tls`, a page in Chromium dropped a parked timer, and a page whose name resolved to loopback read an object's state.

**Found by** the search for broken promises at fbaa771, which reproduced it on real processes.

**Cause.** Whoever reached the port was trusted, and a browser reaches it for any page.

**Fix.** `BrowserGuard` admits IP addresses, `localhost`, the node's own names and those of `--admin-host`. It also admits one word with no port,
which is what a proxy sends for its upstream, and which no public site can be called. The health probes are not checked.

**Test.** `GatewayTest.noWebPageButTheConsoleReachesAnAdminPortWithoutAToken`, and `NodeServerIT.aPageOfAnotherSiteCannotUseTheAdminPort`.

**Cost.** Without `--tls`, a command or a scraper that calls a node by some other name gets 403, which says to set `--admin-host`.

**Review.** The outside script passes. By reading, no `GET` of the admin port gives an order, so a request without `Origin` changes nothing, and the console cannot be framed.

A second review took the fix out, and saw its test fail. In Chromium, four names that only look like `localhost` or an address were refused, and the console still worked.
