# The shipped settings for nginx and HAProxy serve no node that has TLS

**Open.** An independent test of the clients in a browser found it at 2d95dd09, on unchanged nodes.

**How it showed.** With only the addresses changed, nginx answered 502 and HAProxy 503. Both files name nodes on other hosts, which listen there only with `--tls` or `--insecure`. Neither the files nor running.md say that they need `--insecure`.

**Promise.** P167, with P102: TLS changes no other promise.

**Cause.** Both speak plain HTTP to the clients' port, and HAProxy also to the admin port.

**A fix to try.** HAProxy worked with `ssl ca-file ca.pem check-ssl` on each server, and nginx with `proxy_pass https://`. But nginx checks no certificate by default, and with `proxy_ssl_verify` it expects one name of all the nodes, which `holdfast certs` must then be given.

**Script.** [the-shipped-proxies-cannot-reach-tls-nodes.py](../../faults/outside/open/slow/the-shipped-proxies-cannot-reach-tls-nodes.py). It failed twice of two, and its control passed.
