# The shipped settings for nginx and HAProxy served no node that has TLS

**Fixed.** `deploy/proxies` has `nginx-tls.conf` and `haproxy-tls.cfg`.

**Found by** an independent test of the clients in a browser. With only the addresses changed, nginx answered 502 and HAProxy 503.

**The cause.** Both files spoke plain HTTP, though nodes on other hosts listen only with `--tls` or `--insecure`.

**The fix.** Neither proxy can speak both from one file, so each has a second. They check the nodes against the cluster's authority. nginx expects one name of all its servers, and is given `localhost`, which every member's certificate has.
They serve clients over TLS too, since such a node refuses cookies from an `http` origin.

**The test.** "behind a proxy, with TLS", in `examples/npm-clients/proxies.test.js`. It also checks that each pair of files differs only by TLS.
