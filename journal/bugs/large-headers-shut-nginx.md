# Large headers made nginx refuse everybody

**Found by** an independent test of the clients and proxies. Three replies with a header of 5 kB became 502, and so did all requests for the next 10 s.

**Cause.** The proxies' default buffers are smaller than a node's limits, and nginx took one failed request for a dead node.

**Fix.** Both have buffers for all that a node allows, and nginx counts no failures, since requests that time out would shut it likewise.

**Cost.** While a host is silent, nginx spends a second on each request that tries it first.

**Test.** "carries a head as long as a node allows" in `examples/npm-clients/proxies.test.js`, which covers requests only.
