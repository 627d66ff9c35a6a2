# Another origin's script tag read a raw reply

**Found by** an independent test of the guards. In Chromium, a page on another port read the signed-in visitor's name.

**Cause.** A request with no `Origin` passed as one whose answer no page sees. That held only while all replies were JSON.

**Fix.** `Origins` also refuses what `Sec-Fetch-Site` marks as another origin's, unless it is a top-level navigation or its `Referer` is allowed. `Cross-Origin-Resource-Policy` was rejected: it cannot name allowed origins, and the handler would still run.

**Cost.** A page that embeds such replies needs `--allow-origin`.

**Test.** `GatewayTest#anotherSitesPageCannotActAsItsVisitor`.

## Over plain HTTP

Beyond loopback, browsers send no such mark, and a page can withhold its `Referer`. So its request looks like one of the node's own pages, and cannot be refused.
The answer to a request with cookies and no mark now has `Cross-Origin-Resource-Policy: same-origin`, unless its `Referer` is allowed or its handler sets that header. Deciding for each request is what lets it name allowed origins.
In Chromium, under a name that is not loopback's, the other page read the visitor's name before, and nothing afterwards.

**Cost.** The same need for `--allow-origin`. The handler of the `GET` still runs, as it does for a link.

**Test.** `GatewayTest#aBrowserThatDoesNotSayWhosePageAsksIsToldToKeepTheAnswerFromOthers`.
