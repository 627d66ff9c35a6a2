# Another origin's script tag read a raw reply

**Found by** an independent test of the guards. In Chromium, a page on another port read the signed-in visitor's name.

**Cause.** A request with no `Origin` passed as one whose answer no page sees. That held only while all replies were JSON.

**Fix.** `Origins` also refuses what `Sec-Fetch-Site` marks as another origin's, unless it is a top-level navigation or its `Referer` is allowed. `Cross-Origin-Resource-Policy` was rejected: it cannot name allowed origins, and the handler would still run.

**Cost.** A page that embeds such replies needs `--allow-origin`. **Still open:** over plain HTTP beyond loopback, browsers send no such mark.

**Test.** `GatewayTest#anotherSitesPageCannotActAsItsVisitor`.
